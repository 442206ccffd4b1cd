# Small backbones break the stretch promise (open)

**Found by** `TestSmallScenarios`. Seeds 0 to 40 ran without bulk, and 41 to 70 with `-scenario-bulk`. Nine failed, all in `latency_stretch`.
Seed 5 [is fixed](bug-member-starts-during-an-outage.md). No fix was tried for the others, and their causes come from reading.

| Seeds | Symptom | Probable cause |
| --- | --- | --- |
| 14, 51 | Calls return to a provider late. | [A member's hold-down](bug-member-port-hold-down.md) |
| 23, 59, 69 | On a link with two providers, the faster copy of `trading` takes the lossy one. | The second copy avoids the first copy's provider. On the clean one, both would be lost in its failure. |
| 55, 68 | Calls stay for over 5 s on a path with 5% corruption and 50% duplication. | Duplicates halve the loss, which is then [found late](bug-slight-loss.md). |
| 46 | One of two PoPs can only send, and its calls take a slower provider. | Unknown |

**Test.** `TestFasterCopyLeavesALossyProviderOfTwo`, as an expected failure, for the second row.
