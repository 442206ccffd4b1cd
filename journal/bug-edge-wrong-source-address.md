# An edge sent from an address that another site owns

- **Found by:** an independent model tester of edges.
- **Symptom:** a backup site's host got no replies, which went to the owner. From reading: a hub's ICMP errors failed the source check if
  their sender had an address in another site's prefix.
- **Cause:** the assignment did not tell backup prefixes from the site's own. The edge ignored other sites' longer prefixes when it checked
  an error's source.
- **Fix:** the PoP lists the backup prefixes to an edge that asks for them, and the device borrows no address there. The check of a source
  takes the longest prefix.
- **Cost:** version 0.2.0 cannot read the stored assignment of a backup site.
- **Tests:** `TestBackupPrefixLendsNoAddress`, `TestEdgeLearnsWhichPrefixesItBacksUp`, `TestHubReplacesICMPSourceThatAnotherSiteOwns`.
