# A tenant erased the audit log

**Found by** an independent model tester of tenant isolation. Twelve requests with 18,000 join tokens each pushed out all other
entries.

**Cause.** All tokens shared one bound of 200,000 changes.

**Fix.** Entries past that bound move to a second log. When it fills, each actor keeps a max-min fair share, so a flood drops
mostly its own entries.

**Alternatives.** Refusing duplicate tokens would only make the flood take more requests.

**Cost.** The audit log takes up to twice the memory.

**Test.** `TestTenantCannotEvictAuditEntriesOfOthers`.
