# Verdicts of the check of the promises, seed 203

All 43 scenarios were played to the end at 146db3c by the unchanged check, with every node as its own process: 545,585 calls, 75,060 acknowledged blobs and 1,758 faults.
58 promises held, 10 are broken, and 11 are not checked by the record (P34, P35, P52, P55, P65, P67, P73, P76 to P79). At seed 201 (a62d44f), 61 held and 7 were broken.
No bytes were wrong, no confirmed name was stale, no node exited, and no blob was lost unless faults took three of its copies.

**The first scenarios were starved.** The host withheld about half of the processors' time for the first five minutes, 39 to 18% in the next four, and under 10% after that. `churn`, `busy-hosts`, `upkeep`, `full` and the start of `power-cuts` had the worst of it.
A first start of the whole check, with 56% withheld, was stopped after three minutes. The scenarios were then given to the check one by one, on 22 cores, with 170 to 345 nodes at once, and their records were judged together.

| Broken | At seed 201 | Scenario | What the judge found |
|---|---|---|---|
| P9: an answer in 10 s | Broken | `churn` | Eight gets took longer. One was a 503 after 16.2 s. |
| P13: four copies at most | Broken | `overload`, `busy-hosts`, `overload-lectures`, `lab-restart` | With no fault, 87, 57, 5 and 1 blobs had over four copies. |
| P15: gets under churn | Held | `churn` | Only 37.37% were in time. In `laptops` all were. |
| P16: gets in time | Broken | `lab-restart` | 86.11% in the minute after every lab restarted, where seed 201 had 41.84%. |
| | | `churn` | Of blobs of 1 to 3 MB, 41 of 43 in the crowd, and 74 of 76 as a campus was lost. |
| P18: the right owner | Held | `churn` | 42.31% under churn. Nearly all the rest were 503. |
| P21: upkeep with no mass event | Broken | `churn` | 6,142 B/s on one machine, by its own meter. |
| P22: upkeep around mass events | Broken | 21 scenarios, where there were 24 | By the nodes' own meters up to 23,563 B/s (`power-cuts`), 15,695 (`storm`), 11,305 (`cuts`) and 11,144 (`lab-restart`). By the kernel's count 8,313 in the heal of `upkeep`. |
| P23: upkeep in growth | Broken | `growth`, `growth-catalogue` | 5,384 B/s by the kernel's count, and 5,446 by the meter. Seed 201 had 7,192 and 7,582. |
| P24: puts and 404s | Held | `churn` | Under churn 31.57% of puts were taken, and 38.47% of absent keys got 404. Every other judged period had all of both. |
| P25: with a margin of 3 | Held | `lab-restart` | From 80 s after the restart 98.96% of puts were taken, and 98.00% of absent keys got 404. Every miss named an overload, with the cores 90% busy. |

The others that broke P22 are `busy-hosts`, `churn`, `cloned-before-growth`, `clones`, `damage`, `half`, `island`, `margin-0`, `margin-2`, `margin-2-crashes`, `margin-2-late`, `margin-3`,
`retire`, `rollback-in-turn`, `two-crashes` and `wrong-write-off`, at 5,156 to 9,756 B/s. In `busy-hosts` the core counted as 70% busy before any gets were added, so its gets were not judged.

**Newly held:** P45. A guest with no UDP now works.

## False 404s, and the return of puts and 404s

| | Verdict | What happened in the record |
|---|---|---|
| P2 | Held, in 351,753 checks | The only false 404s were 145 in `two-live-sides`, which the contract counts apart. They are wrong answers all the same, and [a known issue](../bugs/two-situations.md). There were none with old disks. |
| P7 | Held, in 22,443 checks | No node that came back with an old or empty disk gave a wrong answer. |
| P25 | Broken, as above | In `margin-3` the last refusal came 10 s after a blow, and in `busy-hosts` 14 s. |
| P26 | Held | With a margin of 2 no gap stayed, and the last refusal came after 8 s at most, where seed 201 had 28. In `margin-0` each restart of all left a gap, which the vouch ended within 12 s. |
| P27 | Held | The campus that was cut off refused puts. The others took all puts and gave all 404s. |
| P28 | Held | From 60 s after half of 48 labs had vanished, 397 of 397 puts were taken. The last refusal came at 53 s. |
| P29 | Held | After each write-off puts worked within 7 s. 404s were back at once in `no-gap-five` and `no-gap-spread`, and after the vouch in `margin-0`. In `half` and `emptied-all` absent keys got 404 or a 503 that named the write-off's gap. |

617 blobs were lost with three copies or more, which is counted apart: 580 in the seven scenarios that empty or roll back all their holders, and 37 in `half`.
The longest that a blob stayed under three copies while it could be mended was 30 s.

## Afterwards

Four promises that held at seed 201 are broken, in two scenarios. Both were played again with the same seed, on both programs, on five cores which a few small runs shared. The verdicts of the first run stand.

| Scenario | Program | Time withheld | Broken |
|---|---|---|---|
| `churn` | 146db3c | 3 to 18% | Nothing. P9, P15, P16, P18, P21, P22 and P24 all held. |
| `churn` | a62d44f | 4 to 18% | P22, at 6,750 B/s. |
| `lab-restart` | 146db3c | Over 30% towards its end | P13, P18, P19, P22, P25 and P60. Gets were in time after the restart. But from 80 s on, with the cores 98% busy, none of 1,125 puts was taken. |
| `lab-restart` | a62d44f | 29 to 39% | The same six, and P9, P16 and P32. None of 1,126 puts was taken, and 12.03% of gets were in time. |
| `lab-restart`, a second time | 146db3c | About 4%, and nothing else ran | Only P22, at 8,587 B/s. |
| `busy-hosts` | 146db3c | Under 10% | P22, and P16: 98.99% as a campus returned, 96.81% in a split, 97.78% in its heal and 85.25% as every lab restarted. |

So nothing shows a regression in `churn` or `lab-restart`. With too little processor time, both programs refuse nearly everything in `lab-restart`.
`busy-hosts` is worse than at seed 201, where only the restart failed, at 96.19%. It sets its own load at each run, and was not played again at a62d44f, so that is not traced.

The nine unfinished records of the first start (85,016 calls) had no wrong bytes and no false 404. They break P9, P13, P18, P22 and P31.
They also break P5 and P12 in `power-cuts`, but only in the record's last tenth of a second, as the check was stopped and removed the nodes' folders.

Outside this check, a script broke P2 and P7. Labs on three campuses were restored from old images, and restarted again within four seconds, after which their witness could prove nothing.
Another broke P68: when the node that had taken a takedown of 3,000 parts was switched off 12 s later, about two parts in five were still served.

All 94 variants of the recorded cases, those of the bugs and those that passed before, were also run on real processes: at 146db3c on seed 301, and at e1c70d5 on seed 302. All passed.
