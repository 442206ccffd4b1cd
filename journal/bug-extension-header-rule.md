# A rule for an IPv6 extension header never matched

**Found by** an independent model tester of tenant isolation. With `{protocol: 43, deny: true}`, `trace` said `denied` and all
packets arrived.

**Cause.** The parser skipped the headers 0, 43, 44 and 60, and rules saw only the transport protocol.

**Fix.** The parser records those headers, and `protocol` matches them too.

**Alternatives.** Refusing the numbers would have left stored rules ineffective.

**Cost.** Stored rules with those numbers take effect at the upgrade.

**Test.** `TestProtocolRuleMatchesIPv6ExtensionHeader`.
