# A reading of the restored judges

Somebody who did not write them read the commits that [restore the judges and tests](../bugs/tests-that-had-been-loosened.md), against ff820281. Nothing was run. Most is as strict or stricter. These are wider, and all but the first are still to be undone.

| Where | What passes now |
|---|---|
| `sim/whole/away.go`, `reserve` | In a small fleet, a store over half full was excused from taking a stranded copy. **Mended:** the lower of that figure and the node's counts. |
| `sim/storm/calm.go` | A tag that has not reached a holder in 150 s is a rated miss with 20 more minutes, and was unsafe. It showed in 3 storms of 500. |
| `make soak` | It allows misses at the usual rate, and failed on any. |
| `sim/whole/judge.go`, `mayFree` | A copy with dead tags may be deleted before its record is marked. It is dormant while freeing is off, and must be mended before that returns. |
| The same, `maySeemShort` | A path that closed in the last minute is a reason to delete down to three, even in a calm. |
| `sim/whole/freeing.go`, `judgeFreedAnswer` | A want that ends during a call excuses "freed". |
| `sim/storm/record_stories_test.go` | A stricter check shares its rate with the old one, whose baseline so rose from 3 of 20 to 15 of 40. |
| `sim/storm/hall_stories_test.go` | An answer after 11 to 90 s is a miss by itself, and 6.5 crossings bound next to nothing. Both were raised after a failing run. |
| `transport/pull/fairness_test.go` | A radio's download may take 1.5 floors on a missed seed, where the limits are 1.2 and 1.25. |
| `overlay`, `heldLate` | The pattern also excuses a late set-up, in two tests. |
| `sim/storm/less_upkeep_stories_test.go` | One test counts seven seconds for eight. A new one is rated at 65 bytes a record, where its limit is 20, and that is not traced. |
| `sim/whole/host_test.go` | It is newly rated, since it missed on 6 seeds of 80, and its miss has no bound. |

The check that freeing never takes a last sound copy is skipped if enough copies were destroyed in the last 15 s. And `known.Issue` accepts a run in which something else failed before the symptom.
