# Verdicts of the check of the promises, seed 202

The unchanged check was run once at d325805 on 22 cores, with every node as its own process. **It is incomplete, and its cores were starved.**
From the sixth minute, when that was first measured, to the end, the host withheld 58% of the processors' time, and under 10% was idle. A few light runs also shared the cores in the first eight minutes.
So the verdicts on time and availability cannot be compared with those of seed 201. They stand all the same, and a new fault of that kind could hide among them.

34 of the 43 scenarios were played to the end: 509,964 calls, 42,008 acknowledged blobs and 1,066 faults. In those, 41 promises held, 22 are broken, and 16 are not checked.
`power-cuts` could not be played within the check's 900 s. Eight more were stopped after 16 minutes, for lack of time: `cloned-before-growth`, `full`, `margin-0`, `margin-2`, `retire`, `rollback-in-turn`, `two-crashes` and `two-live-sides`.
The records of those nine were judged as far as they go: 171,631 calls, 15,429 acknowledged blobs and 369 faults.

In all 43 records no bytes were wrong, no 404 was false, no put had too few copies, and no confirmed name was stale.

| Broken | At seed 201 | Scenario | What the judge found |
|---|---|---|---|
| P5: a blob stays retrievable | Held | `churn`, `half` | 78 and 40 blobs had a copy on a running machine, but were not read back at the end. The first of each had four copies, and got 503 on its one try. |
| P9: an answer in 10 s | Broken | `busy-hosts`, `churn`, `margin-2-crashes`, `api` | Six gets took longer, and one put took 18.2 s. |
| P13: four copies at most | Broken | 19 scenarios, where there were 3 | With no fault, 136 blobs had over four copies in `overload`, and as many in `growth-catalogue`. |
| P14: copies on three campuses | Held | `churn` | One blob, after a calm minute. |
| P15: gets under churn | Held | `laptops` | 95.13% were in time. |
| P16: gets in time | Broken | `churn`, `busy-hosts`, `growth-catalogue`, `cuts` | In `churn` only 5 to 9% from the crowd on. In `busy-hosts` 45% in the heal and as every lab restarted. |
| P18: the right owner | Held | `no-gap-three`, `busy-hosts`, `half`, `damage` | Seven lookups named the wrong owner in a calm. |
| P19: one ring | Held | `churn` | A successor was wrong after 40 calm rounds, four times. |
| P21: upkeep with no mass event | Broken | `churn`, `lab-restart`, `laptops` | 17,510, 5,665 and 5,364 B/s, by the nodes' own meters. |
| P22: upkeep around mass events | Broken | 17 scenarios | By the meters 13,925 B/s in `storm` and 8,989 in `lab-restart`. By the kernel's count 9,379 in the heal of `upkeep`. |
| P23: upkeep in growth | Broken | `growth`, `growth-catalogue`, `churn` | 5,340 B/s by the kernel's count, and 8,730 and 6,021 by the meter. |
| P24: puts and 404s | Held | 9 scenarios | Mostly 503s that named an overload, even in a calm. In the calm start of `half` none of 318 puts was taken. |
| P25, P26: with a margin | Held | `lab-restart`, `busy-hosts`, `margin-3`, `margin-2-late`, `margin-2-crashes` | From 80 s after the blow, 15 to 94% of puts were taken. |
| P27: a campus is cut off | Held | `cuts` | 51% of puts were taken, and 30% of absent keys got 404. |
| P28, P29: half are gone | Held | `half` | A third of the puts were taken, before and after the write-off. |
| P30: repair at once | Held | `island`, `half`, `churn` | 771, 220 and 33 blobs stayed under three copies for over a minute. |
| P32: votes are back | Held | `busy-hosts`, `margin-2-late` | 14 and 11 machines had no votes 100 s after the restart. |
| P33: well after an overload | Held | `overload` | 98.99% of gets were in time after the flood of puts. |
| P54: clones | Held | `clones` | 89% of puts were taken, and 72% of absent keys got 404. |
| P60: names | Held | `lab-restart`, `frozen`, `margin-3`, `cuts` | Too few were confirmed: 75% in `lab-restart`. |

The unfinished records also break P53 (`retire`: 78% of puts were taken after a drained machine was destroyed, and the rest were refused as an overload), and again P13, P18, P21, P22, P24, P26, P30, P32 and P60.

**Newly held:** P45. A guest with no UDP now works.

## False 404s, and lost blobs

| | Verdict | What happened in the record |
|---|---|---|
| P2 | Held, in 339,158 checks, and 92,619 in unfinished records | None was counted apart either. But `two-live-sides`, which had 139 at seed 201, did not finish. |
| P7 | Held, in 14,589 checks, and 2,764 in unfinished records | No node that came back with an old or empty disk gave a wrong answer. |
| P4, P12 | Held as far as the unfinished records go | No power cut lost what was acknowledged, and no deletion was unsafe. |

532 blobs were lost with three copies or more, which is counted apart: 509 in the seven scenarios that empty or roll back all their holders, and 23 in `half`.

## Afterwards

Nothing was played again. The check should be repeated on cores that are not starved.
Outside this check, a script broke the contract's word that spread keepers which all return get no gap, in two runs of two. Labs on three campuses closed or restarted in turn, while one laptop stayed on. Without the laptop there was no gap.
