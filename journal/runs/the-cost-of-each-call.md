# The cost of each call

Measured on eight pinned cores of an idle 32-core AMD EPYC VM, whose host has other tenants, by an independent check's program. Six keepers, loopback, ext4 without a journal. Every answer was compared with what was put.

Each cell has three runs in order, made in turn with cf50dd8. Four rigs ran side by side, on eight cores each. No answer was wrong.

## Blobs, at 60e6ed71

| | cf50dd8 | Now | Target |
|---|---|---|---|
| Gets of 1 KiB, 32 clients, a second | 2,637, 2,793, 2,671 | 19,652, 20,602, 20,748 | Ahead of both peers |
| Their p99, ms | 206, 206, 205 | 3.4, 3.3, 3.4 | 10 |
| One client's p50, ms | 1.19, 1.23, 0.91 | 0.60, 0.53, 0.52 | |
| A get of 2 MiB, CPU-ms | 22.3, 26.4, 19.4 | **9.4, 10.2, 11.0** | 1.5 times 3.9 to 4.1 |
| 16 clients, a second | 72, 50, 93 | **477, 454, 431** | Half of SeaweedFS's |
| Bytes sent | x2.02, 2.22, 1.95 | x1.00 | x1.05 |
| Puts of 1 KiB a second | 688, 610, 642 | **1,363, 1,267, 1,258** | 1,500 |
| Their p99, ms | 1,531, 528, 713 | 56, 75, 86 | |
| Puts of 2 MiB a second | 55, 94, 115 | 141, **136, 127** | 140 |
| Bytes sent | x4.72, 4.54, 4.39 | x4.58, 4.68, 4.58 | |
| An idle laptop, 7 to 17 s after its start: CPU-ms a second | 2.52, 2.42, 2.38 | **1.17, 1.07,** 0.98 | 1 |
| Wake-ups | 56, 52, 48 | **15, 14, 14** | 10 |
| From 30 to 51 s (`driftwood-bench`): CPU-ms | 2.55, 2.15, 2.52 | 0.94, **1.02,** 0.94 | |
| Wake-ups | 52, 42, 48 | 8.9, 9.1, 8.6 | |
| An idle keeper: CPU-ms; wake-ups | 3.3, 3.6, 3.3; 73, 75, 70 | 2.2, 2.0, 2.0; 22, 22, 22 | |
| The first get of 1 KiB, ms | 207, 156, 219 | 1.6, 42, 1.6 | 100 more than later ones |
| Of 2 MiB | 582, 385, 315 | 61, 66, 70 | |
| The first put of 1 KiB (`driftwood-bench`) | 3,815, 3,814, 3,814 | 45, 5.3, 5.9 | |

The peers ran at the same time on other cores, with their data on tmpfs. The first three runs of each were beside cf50dd8.

| Gets a second | SeaweedFS | Garage |
|---|---|---|
| 1 KiB | 18,411, 18,876, 18,766; 17,464, 19,031, 19,328 | 13,155, 14,232, 15,366; 15,867, 14,986, 16,786 |
| 2 MiB | 1,374, 1,099, 1,365; 1,140, 1,276, 1,024 | 45, 39, 42; 45, 43, 40 |

So small gets lead by about a tenth, and not twice over. [Small gets](../decisions/small-gets.md), [small puts](../decisions/small-puts.md) and [wake-ups](../decisions/wake-ups.md) have the profiles and the attempts.
A new node saves what it remembers after 6, 14 and 30 s, which is probably most of its extra wake-ups then. The first put of 2 MiB was not timed here. It took 230 ms at 8905e2db, before the first pace was raised.

## Sizes and a fleet that nothing was tuned on

Eleven keepers, by `driftwood-bench`, with 32 clients. The data was on tmpfs, so syncs were free.

| A second | cf50dd8 | Now | p99, ms, before | Now |
|---|---|---|---|---|
| Gets of 600 B | 4,447, 3,245, 4,161 | 20,138, 19,217, 21,365 | 14, 204, 202 | 3.6, 3.7, 3.2 |
| Of 24 kB | 3,357, 3,229, 4,113 | 6,960, 7,455, 7,423 | 204, 203, 202 | 9.7, 9.0, 9.0 |
| Of 700 kB | 172, 141, 122 | 1,029, 1,096, 971 | 1,410, 2,130, 2,126 | 50, 45, 49 |
| By Zipf's law: 600 B | 7,713, 7,746, 7,128 | 30,883, 27,850, 32,251 | | |
| 24 kB | 7,218, 7,735, 8,763 | 12,299, 13,362, 12,526 | | |
| 700 kB | 378, 398, 318 | 1,831, 2,220, 2,135 | | |
| Puts of 600 B | 643, 663, 646 | 1,749, 1,769, 1,908 | 522, 511, 518 | 32, 31, 32 |
| Of 24 kB | 634, 627, 648 | 1,394, 1,241, 1,404 | 519, 528, 521 | 39, 45, 42 |
| Of 700 kB | 290, 319, 311 | 322, 375, 342 | 430, 449, 447 | 204, 180, 189 |

At 5f6c5d32, beside the heavier rigs below, gets of 600 B were 15,776, 16,301 and 11,076 a second, and puts of 24 kB 1,131, 1,082 and 930. The old program did not start in that series, for a flag that it lacks.

## Files, at 5f6c5d32

The large file and the small ones shared one disk, and each run began just after the last had deleted its files. The host kept the cores waiting in the third run of each.

| Seconds | cf50dd8 | Now | Target |
|---|---|---|---|
| 2 GiB: `publish` | 20.0, 12.8, 19.1 | 10.9, 11.2, 13.3 | |
| Again, with one byte changed | 12.8, 12.4, 12.7 | 12.8, 12.8, 12.9 | |
| `fetch` | 11.9, 11.7, 16.1 | 3.8, **7.1, 7.6** | libtorrent, which took 3.1 to 4.7 in other runs of that day |
| `/files` | 10.5, 11.4, 14.1 | 2.3, 2.5, 2.8 | The same |
| `/lfs` | 26.3, 22.6, 24.9 | 2.2, 2.3, 2.6 | The same |
| 20,000 files: `publish` | 37.3, 37.2, 43.2 | **15.9, 23.5, 29.7** | 15 |
| Again, with one changed | 61.6, 61.9, 63.2 | 1.6, 1.6, 2.0 | 5 |
| `fetch` | 8.1, 10.2, 9.8 | 3.6, **10.0, 4.6** | 4 |
| A seek at 100 Mbit/s that reads 1 MiB, p50, ms | 919, 1,306, 1,077 | 279, 281, 284 | 350 |

Publishing a large file again is no faster. Its time fits the holders' quota for hashing on a publisher's word, 64 MiB/s each. That machine had no nginx, so the rows beside it were not taken.

## Halfway, at 8905e2db

In turn with SeaweedFS, three times each.

| | Driftwood | SeaweedFS |
|---|---|---|
| Gets of 1 KiB from other nodes, 32 clients, a second | 17,070, 15,670, 17,240 | 23,600, 13,990, 18,020 |
| Their p99, ms | 4.3, 4.8, 4.3 | 4.0, 6.8, 5.5 |
| Puts of 1 KiB a second | 1,567, 909, 1,009 | 2,627, 3,021, 2,036 |
| Puts of 2 MiB a second | 81, 124, 127 | |
| An idle laptop's CPU-ms; wake-ups, a second | 1.2, 1.3, 1.1; 13, 14, 14 | 0.6, 1.0, 1.0; 12, 13, 12 |
| A new node's first get of 2 MiB, ms | 116, 124, 124 | |

That first get was all transfer: the pace began at 100 Mbit/s.
