# Verdicts of the check of the promises, seed 204

All 43 scenarios were started at 5c20fcf by the unchanged check, with every node as its own process: 661,753 calls, 48,024 acknowledged blobs and 1,378 faults. 41 were played to the end.
43 promises held, 25 are broken, and 11 are not checked by the record (P34, P35, P52, P55, P65, P67, P73, P76 to P79). At seed 203 (146db3c), 58 held and 10 were broken.
No bytes were wrong, no confirmed name was stale, no node exited, and the ring was right in time everywhere.

**The whole run was starved.** The host withheld 44 to 66% of the processors' time in every half minute of the twenty. The check had 22 cores, and up to 330 nodes at once. A few runs of 13 nodes shared three of them.
So this record says much about safety on starved machines, and little about time on sound ones. Two scenarios did not end: `power-cuts` reached the check's limit of 900 s,
and in `lab-restart` the check itself ran out of open files, just as the labs were to start again. Both records were judged as far as they go.

| Broken | At seed 203 | Scenario | What the judge found | In the known issues |
|---|---|---|---|---|
| P5: blobs stay retrievable | Held | `growth-catalogue`, `churn`, `half`, `busy-hosts`, `margin-2-crashes` | 536, 413, 174, 2 and 2 blobs had copies on running machines, but the last read got 503. The judge's examples all name an overload. | No |
| | | `lab-restart` | 18 blobs count as lost. That is the check's fault: with no file left to open, it listed twelve stores as empty in one second. | |
| P9: an answer in 10 s | Broken | Nine scenarios | 318 calls took longer: 286 in `lab-restart` (one after 26.0 s), 13 in `churn` and 9 in `no-gap-three`. A put in `api` was acknowledged after 30.9 s. | Only for puts on slow links or hung keepers |
| P10: only the API's answers | Held | `lab-restart` | 20,873 calls were dropped. Most are the check's own want of files, but some 4,500 connections were closed with no answer before that. Not traced. | No |
| P12: no copy is deleted too soon | Held | `lab-restart` | 2,471 copies, all in those twelve false listings. | |
| P13: four copies at most | Broken | 35 scenarios, where there were four | With no fault, up to 242 blobs (`growth-catalogue`), 236 (`busy-hosts`) and 232 (`half`) had over four copies. | Yes |
| P14: three campuses | Held | `churn` | 31 blobs were on under three campuses after a calm minute. | Only as slow repair |
| P15: gets under churn | Broken | `churn`, `laptops` | 7.17% and 88.90% were in time. | Only on busy uplinks, or after a mass failure |
| P16: gets in time | Broken | `churn`, `cuts`, `growth-catalogue` | In `churn` 16.10% in the crowd, 5.67% as a campus was lost and 5.65% as it returned. In `cuts` 87.70% in a split and 42.94% in its heal. 46.14% as the keepers quadrupled. | In part |
| P18: the right owner | Broken | `churn`, `laptops` | 3.83% and 98.45% under churn. Nearly all the rest were 503. | No |
| | | Ten others | 16 lookups named the wrong owner in a calm, four of them in `no-gap-five`. | No |
| P21: upkeep with no mass event | Broken | `churn`, `two-crashes`, `growth-catalogue`, `laptops` | 18,166, 5,946, 5,398 and 5,202 B/s, by the nodes' own meters. | Yes, while processors are full |
| P22: upkeep around mass events | Broken | 19 scenarios, where there were 21 | By the meters up to 20,510 B/s (`power-cuts`), 17,907 (`churn`), 12,322 (`storm`) and 12,166 (`busy-hosts`). By the kernel's count 5,727 in the heal of `upkeep`. | Yes |
| P23: upkeep in growth | Broken | `growth`, `growth-catalogue` | 5,131 B/s by the kernel's count, and 7,004 by the meter. | Yes |
| P24: puts and 404s | Broken | 21 scenarios | Under churn none of 615 puts was taken in `churn`, and 73.88% in `laptops`. In calms from 0.62% (`half`) to 93.22% were, and the refusals named an overload. | No |
| P25: with a margin of 3 | Broken | `margin-3` | After a campus's restart and two deaths, 23.88% of puts were taken and 17.95% of absent keys got 404. The misses named an overload. | No |
| P26: with a margin of 1 or 2 | Held | `margin-2`, `margin-2-crashes`, `margin-2-late` | In the first period of each, 50.37%, 20.14% and 15.75% of puts. The same. | No |
| P27: a campus is cut off | Held | `cuts` | The others took 50.00% of puts, and gave 47.95% of 404s. The same. | No |
| P28: half are gone | Held | `half` | 95.15% of puts from 60 s on. The same. | No |
| P29: after a write-off | Held | `no-gap-five`, `half` | 79.44% and 23.21% of puts. Nearly all the misses named an overload. | No |
| P30: repair in a minute | Held | `churn`, `power-cuts`, `storm` | 96 blobs stayed under three copies for over a minute (one for 161 s), and one each for 72 and 62 s. | Yes |
| P32: votes in a minute | Held | `margin-3`, `lab-restart`, `no-gap-five` | Eight, seven and one machines had no votes 100, 112 and 86 s on. | No |
| P33: well after an overload | Held | `overload`, `overload-lectures` | From 10 s after a flood, 89.42% and 94.61% of gets were in time, and 76.06% and 83.74% of puts were taken. | No |
| P37: a put of any size | Held | `api` | A put of one byte got 503. | No |
| P41: the formats | Held | `api` | The check keeps 6,000 bytes of an answer, and the list of waits had 13,463. What it kept has the right form. | |
| P49: gets go on at full stores | Held | `full` | 92.34% were in time. No store was over its size. | No |
| P60: names are confirmed | Held | `cuts`, `power-cuts`, `frozen`, `margin-2-late` | 88.15 to 98.73% were. | No |

## False 404s, and losses

| | Verdict | What happened in the record |
|---|---|---|
| P2 | Held, in 383,967 checks | The only false 404s were 27 in `two-live-sides`, which the contract counts apart. They are wrong answers all the same, and [a known issue](../bugs/two-situations.md). There were none with old disks. |
| P7 | Held, in 20,434 checks | No node that came back with an old or empty disk gave a wrong answer. |
| P3, P4 | Held, in 196,783 and 26,584 checks | Every named holder had its copy, also after a power cut. |

578 blobs were lost with three copies or more, which is counted apart: 506 in the seven scenarios that empty or roll back all their holders, and 72 in `half`.
