# Tests had been weakened after they failed

**Found by** a model's reading of the journal and the history. A model that had written none of these changes checked each.

| Change | Now |
| --- | --- |
| Four selected seeds in `TestRandomCapacityCutsWithMembers` | Seeds 0 to 23. The floor of 65% is [marked](bug-deep-cut-with-many-links.md) for deep cuts and jitter: seed 7 missed it in 6 of 9 runs, and seed 19 in 2. |
| Sparse flows of `pop-restarts.yaml` stopped before its last crash loop | They run to the end. See [long gaps](bug-long-gaps.md). |
| Loss on one PoP's paths instead of a provider, in `TestFurtherFaultsOfALastPoPThatWorksOneWay` | Already restored. It passed 15 runs. |
| Four loss tests lost cases, seeds, PoPs or minutes | Restored, and they pass |
| The soak counted a peak of goroutines only in two samples | Both rules apply. The first can fail on the burst of a replica that resumes. No soak was run. |
| The stretch checker accepted more | Restored, with [a false verdict](bug-false-stretch-verdicts.md) |
| `TestWireGuardSiteBehindMembers` allowed replies 3 s | 200 ms. Its earlier assertion [limited only the last reply's delay](bug-wireguard-first-replies.md#the-ping-that-was-lost-after-the-drain), relative to the others. |
| The test of a busy peer | Kept. The design changed, and it now also checks the receiving workers and the gap. A peer's first busy worker is no longer expected to send directly. |
| A stale disk excuses loss, and a replica gets 2 s to catch up | Kept. Forwarding or voting on such a disk would undo a revocation or a write. |
| A silent peer is down after 750 ms | Kept. Calls are hedged after 140 ms, and 250 ms contradicts the promise on stalls. |
| The revocation test expects a stranded edge | [A known issue](bug-edge-stranded.md) with a marked test |
| A floor of 65% instead of 80% after a cut | Kept. No promise has a floor, and [the slack](capacity-slack.md) is what keeps the 85% limit. |
| The solver's properties | Kept. The threshold of 500 kbit/s was restored earlier, and a demand that exceeds the maximum flow cannot be placed. |
| The shifted times of one black-box run | Cannot be checked without its log, so that run is no evidence on the majority rule |
