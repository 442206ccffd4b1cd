# Open: flows stay on an access path whose rate has collapsed

- **Found by:** an independent model tester of clients.
- **Symptom:** a provider's access path, or one uplink, falls to 1 or 2 Mbit/s behind a short queue. UDP flows stay there and lose about 70%, beside a clean alternative, and the
  status is healthy. Version 0.2.0 moved them in 0.4 s.
- **Cause, from reading:** `shaper.OverloadLimiter` takes any queue with loss for [the site's own line](bug-overloaded-line.md). While it limits, loss does not count against the path,
  and its own drops renew the limit.
