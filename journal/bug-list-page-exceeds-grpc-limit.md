# A page of `List` exceeded gRPC's default limit

**Found by** an independent model tester of clients.

**Cause.** A page ended after the object that took it past 4 MiB.

**Fix.** It ends before that object. The first message of `Watch` can still be larger.

**Cost.** None.

**Test.** `TestListPageFitsTheDefaultLimitOfGRPC`.
