# A provider stayed unused after its MTU had recovered

- **Found by:** an independent model tester of field conditions.
- **Symptom:** a minute after a fault of 5 s, the path was still narrow.
- **Cause:** the kernel cached the MTU from an ICMP error and fragmented the size probes, which that provider dropped.
- **Fix:** sockets ignore the cached value (`IP_PMTUDISC_OMIT`).
- **Rejected:** `IP_PMTUDISC_PROBE`, with which every full-size send fails on an interface with a smaller MTU.
- **Cost:** IPv4 datagrams lack "don't fragment", so a router fragments them where the host did before.
- **Test:** `TestSocketIgnoresTheCachedPathMTU` checks only the option.
