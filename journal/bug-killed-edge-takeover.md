# A killed edge was replaced only after 1.2 s

- **Found by:** a model's comparison of the manual's pages. The promise is 500 ms, and the test allowed 3 s for this case.
- **Cause:** the example made keepalived notice a dead process only through a script, which runs once a second.
- **Fix:** keepalived also tracks the TUN device, which disappears with the process.
- **Cost:** two more settings in `keepalived.conf`. They have no effect on a device in another `tun.network_namespace`.
- **Test:** `TestTwoEdgesWithKeepalived` now allows 500 ms. Ten runs took 230 to 330 ms, and one without the fix 1.13 s.
