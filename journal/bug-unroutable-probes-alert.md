# An edge without IPv6 raised the overload alert

- **Found by:** an independent model tester of operator tools.
- **Symptom:** two `send_failed` drops a second on a healthy, idle edge.
- **Cause:** its probes of the PoPs' IPv6 ports had no route, which counted as a failed send.
- **Fix:** a missing route only takes the path down.
- **Cost:** `send_failed` no longer shows a missing route.
- **Test:** `TestDestinationWithoutARouteIsNoFailedSend`.
