# Verdicts of the check of the promises, seed 201

All 43 scenarios were played once at a62d44f, in one run of the unchanged check on 20 cores, with every node as its own process: 612,876 calls, 74,273 acknowledged blobs and 1,792 faults.
61 promises held, 7 are broken, and 11 are not checked by the record (P34, P35, P52, P55, P65, P67, P73, P76 to P79). Every scenario could be played.
No bytes were wrong, no confirmed name was stale, no node exited, and no blob was lost unless faults took three of its copies. The cores were mostly 70 to 95% busy, at the check's own 15 nodes a core.

| Broken | Scenario | What the judge found |
|---|---|---|
| P9: an answer in 10 s | `lab-restart` | Four gets took longer, with the cores 90% busy. One was a 503 after 10.3 s. |
| P13: four copies at most | `overload`, `overload-lectures`, `lab-restart` | With no fault, 63, 4 and 1 blobs had over four copies. |
| P16: gets in time | `lab-restart` | Only 41.84% in the minute after every lab restarted, with the cores 91% busy. For 25 s some nine gets in ten were refused or late. |
| | `busy-hosts` | 96.19% as every lab restarted. Its other phases held. |
| P21: upkeep with no mass event | `two-crashes` | 6,862 B/s on one machine, by its own meter. |
| P22: upkeep around mass events | 24 scenarios | By the nodes' own meters up to 31,903 B/s (`lab-restart`), 26,431 (`storm`), 21,931 (`power-cuts`) and 13,102 (`busy-hosts`). By the kernel's count 7,742 in the heal of `upkeep`. |
| P23: upkeep in growth | `growth`, `growth-catalogue` | 7,192 B/s by the kernel's count, and 7,582 by the meter. |
| P45: a guest with no UDP | `api` | It never gets ready, and its gets and puts are 503. |

The others that broke P22 are `cuts`, `two-crashes`, `island`, `frozen`, `damage`, `cloned-before-growth`, `cloned-spread`, `rollback-in-turn`, `wrong-write-off`, `two-live-sides`, `clones`,
`margin-3`, `margin-2`, `margin-2-crashes`, `margin-2-late`, `margin-0`, `half`, `retire` and `churn`, at 5,064 to 11,329 B/s.

## False 404s, and the return of puts and 404s

| | Verdict | What happened in the record |
|---|---|---|
| P2 | Held, in 419,324 checks | The only false 404s were 139 in `two-live-sides`, which the contract counts apart. They are wrong answers all the same, and [a known issue](../bugs/two-situations.md). There were none with old disks. |
| P7 | Held, in 20,779 checks | No node that came back with an old or empty disk gave a wrong answer. |
| P24 | Held | In every judged period all puts were taken and all absent keys got 404, also under 4% churn (1,736 of 1,736 of each). |
| P25 | Held | In `margin-3` the last refusal came 8 s after a blow, in `busy-hosts` 10 s, and in `lab-restart` 51 s. |
| P26 | Held | With a margin of 2 no gap stayed, and the last refusal came after 28 s at most. In `margin-0` each restart of all left a gap, which the vouch ended at once. |
| P27 | Held | The campus that was cut off refused puts. The others took all puts and gave all 404s. |
| P28 | Held | From 60 s after half of 48 labs had vanished, 396 of 396 puts were taken. |
| P29 | Held | After each write-off puts worked within 6 s. 404s were back at once in `no-gap-five` and `no-gap-spread`, and after the vouch in `margin-0`. In `half` and `emptied-all` absent keys got 404 or a 503 that named the write-off's gap, as the contract allows. |

612 blobs were lost with three copies or more, which is counted apart: 580 in the seven scenarios that empty or roll back all their holders, and 32 in `half`.
The longest that a blob stayed under three copies while it could be mended was 29 s.

## Afterwards

`lab-restart` was played once more with the same seed, on six cores of its own, to tell the load from the fault. It then broke only P22, at 9,835 B/s. The verdicts of the first run stand.
Outside this check, other scripts broke P2 and P7 (one campus restored from a backup made before the others joined) and P25 (labs that go off within 20 s, of which two do not return).
