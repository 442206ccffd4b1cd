# PoPs without a common provider lost their session

- **Found by:** three independent model testers.
- **Symptom:** without a fault, all traffic between them stopped for up to a minute at a time, and for longer after a restart.
- **Cause:** the relayed datagram that confirms and refreshes a session was planned per path, and their link has none.
- **Fix:** such a link plans it itself: at once after a restart, and then at intervals that grow to the probe interval.
- **Cost:** two relayed datagrams a second in each direction, as for one path.
- **Test:** `TestPoPsWithoutACommonProviderKeepTheirSession`.
