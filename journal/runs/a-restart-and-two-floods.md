# A restart and two floods among 2,400 processes

Measured in turn, three times each, on a quiet host of 32 cores, with data in memory. The fleet is that of `large-campuses --dense`. Its phases were a boot of 62 s, a fill, a calm, the restart, two steps of gets, a flood of gets, and a flood of puts.
cc0ab535 has [the changes for late homes and stuck searches](../decisions/busy-is-not-dead.md), and all else that came before it. What each adds here was not measured apart. No run had a false 404 or an answer outside the contract.
Shares are of all gets, so those of the restart include the seconds in which no lab runs. They do not compare with [the earlier table](where-the-time-goes.md#after-extra-work-was-bounded), whose phase was twice as long.

| | 51aabf68 | cc0ab535 |
|---|---|---|
| Every lab restarts, the first 15 s: gets in time | 18.8, 22.5, 20.5% | **63.1, 66.6, 76.6%** |
| … thousands of datagrams a second | 140, 208, 188 | 109, 112, 103 |
| … and in the calm before it | 24, 36, 33 | 43, 34, 34 |
| … the last lab is ready, s | 11.3, 9.5, 14.7 | 4.8 in each |
| The next 15 s: gets in time | 94.4, 80.3, 66.0% | **99.994, 99.994, 100%** |
| 12,000 gets a second for 15 s: those in time, each second | 860, 3,160, 2,150 | **9,150, 10,230, 9,920** |
| The 10 s after that: gets in time | 58.6, 63.8, 62.1% | 99.98, 100, 100% |
| 3,600 puts a second for 15 s: gets in time | 28.3, 40.3, 28.7% | 69.3, 68.4, 70.0% |
| … puts taken | 10.8, 19.9, 11.6% | 14.9, 17.1, 16.5% |
| The calm after the boot: mean of the middle half of the gets, µs | 1,963, 2,594, 2,817 | 3,835, 2,650, 2,491 |
| The calm after the flood of gets, likewise | 2,621, 1,593, 2,248 | 1,661, 1,661, 1,680 |

## What is still missed

- **A restart takes 2.5 to 3.3 times the calm's datagrams,** where two are allowed. And that calm was still busy with the boot.
- **A flood of puts still costs three gets in ten.** All nodes begin it in the same second, at six times what is taken.
- **This is not twice the best.** Both builds served 6,000 gets a second in full, but for one run of 51aabf68 that had not recovered from its restart. The newer one's best is about 10,000 or more, so it was offered at most 1.2 times that.
  Twice the load was played only among 200 and 300 nodes. The scenario `flood` was not played as it is written.

## Smaller fleets

Measured once each, on cores that other work shared.

| | 51aabf68 | cc0ab535 |
|---|---|---|
| 24 labs on one core, floods of gets and of puts: 80% of the best, well after 10 s, and every answer within 10 s | Held, but some blobs kept five copies | Held |
| 30 nodes on one core, a flood of lectures: the same | Not run | Held |
| `busy-processors-starve-repair`: of 15,400 blobs at two copies, those left after 23, 35 and 47 s | 11,739; 4,647; 8 | 10,046; 4,927; 478 |

Neither lost a blob in the last. The newer build's core had more other work, and it served fewer gets too.

**`busy-hosts` still misses its 99%** (cc0ab535, once). Forty nodes kept one core 74% busy. Under churn, a lost campus and its return every get was in time, and 99.7% after a heal. In the split 98.1% were, and **89.0% as every lab restarted.**
[Earlier runs](../bugs/gets-on-a-busy-core.md) had 96.4% and 91 to 97%, so the restart may be worse there. No run of 51aabf68 was made beside it. A get whose homes and holders are silent now gives up sooner, which may be the cause.

## The calm, finely

The large runs' calms differ more from each other than the builds do. So two fleets, one of each build, ran **at the same time on the same cores,** with the same gets of 1 kB. The figure is the mean of the middle half of the network's gets, from the records and not from the report's bins (measured).

| | 51aabf68, µs | Beside it | |
|---|---|---|---|
| 231ba92f, 100 nodes each | 1,950; 2,015; 2,050 | 2,138; 2,157; 2,245 | 7 to 10% slower |
| cc0ab535, 70 nodes each | 1,694; 2072 | 1,577; 1905 | 7 to 8% faster |

A profile showed no one cause of the first row: nearly every function took a tenth longer, changed or not. We found instead that a node with one thread wrote a blob to its cache before it answered its client, and reversed that (8be45b67).
**That this alone made the difference is not shown.** The second row also had blocks of keepers, 15 s more rest after the fill, and both programs freshly copied to one folder. Large blobs were not timed.
