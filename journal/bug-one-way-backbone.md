# A one-way backbone without a controller loses its sessions (open)

- **Found by:** the project's random scenarios, for the restart. An independent model tester predicted the expiry from the code.
- **Symptom:** a site's last PoP can only send, or only receive, and reaches no controller. The working direction stops when that PoP
  restarts, and otherwise within 5 minutes. It resumes once the controller or the other direction is back.
- **Cause:** a handshake needs a way back, and only the leader could relay it. Keys are not stored, and expire after 5 minutes.
- **Not attempted:** each known way gives up a security property. Stored keys risk a repeated nonce, a handshake of one message can be
  replayed, and keys that outlive a blocked rekey let a provider keep them in use for ever.
- **Why no fix keeps the other promises:** a PoP that only receives, and has restarted, cannot tell new datagrams from a recording of those that it has
  delivered, because it has no state and can send no challenge. A sender without replies cannot tell a failed direction from providers that block its rekey.
  Keys that it derives alone follow from the old ones, so a stolen key would never expire.
- **Test:** `TestOneWayBackboneWithoutTheController`, as an expected failure.
