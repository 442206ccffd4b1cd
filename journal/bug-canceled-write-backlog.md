# Canceled writes of a tenant locked admins out

**Found by** independent model testers of tenant isolation and of the store. With a client timeout of 100 ms, small invalid writes
blocked every replica for up to 74 s.

**Cause.** A canceled request released its slots while its entry stayed in the log. Slots also followed the size of a request,
although a small one can replace megabytes.

**Fix.** A request waits for its entry whether or not the client does, and a forwarded read waits for the leader's response. A
second pool bounds each tier's unapplied writes by the size of the objects that they touch.

**Alternatives.** Keeping the slots alone is not enough: the tester measured 4.7 s with clients that wait.

**Cost.** Expensive writes of all tenants run one at a time on each replica. A write that waits for an election can be applied up
to 3 s after its client has left.

**Test.** `TestCanceledTenantWritesDoNotDelayAdmin`. Forwarded reads have no test of their own.
