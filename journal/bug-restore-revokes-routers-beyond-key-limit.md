# A second restore revokes valid routers beyond 4,096 recorded keys

**Open.** Found by the model that [added the list of keys](bug-second-restore-revokes-valid-router.md), from its limit.

**Symptom.** A restore drops a WireGuard router. The restored cluster records over 4,096 keys, and revokes or replaces one that it has enrolled. The restore of a newer backup
then revokes the dropped router. The audit log names it, and `site wireguard --public-key` enrolls it again.

**Cause.** The list is incomplete, so the revoked key may have been that router's.

| Failed attempt | Result |
| --- | --- |
| Revoke only listed keys | The valid router kept its key, but so did a revoked one: `TestRouterStaysRevokedBeyondTheLimitOfEnrollments` failed. |
| No limit | The router kept its key. After 9,000 enrollments the list had 153 KB, which each further one sends to every PoP. No entry can ever be removed, because any backup may be restored. |

**Possible fix.** Entries as objects of the signed hash tree, so that an update carries only new ones. That changes the format that PoPs of 0.2.0 verify.

**Test.** `TestValidRouterKeepsItsKeyBeyondTheLimitOfEnrollments`.
