# The table of calls, for v0.3.0

Measured at af978f26, in turn with cf50dd8, on a 32-core AMD EPYC VM that ran nothing else. [table.sh](calls/table.sh) runs an independent check's program on three rigs of eight cores: six keepers, loopback, ext4 without a journal.
Each cell has its three runs in order, and no run was dropped. No answer was wrong. A figure in bold misses its target. [The earlier table](the-cost-of-each-call.md) was taken on a busier host.

Rows marked † are from a second series, at 8795337e, which has the same code. The first had no nginx, for lack of which the check stopped before it printed the time of `fetch`.

| | cf50dd8 | Now | Target |
|---|---|---|---|
| A get of 2 MiB, CPU-ms | 29.6, 25.0, 23.4 | **8.8, 7.4, 9.1** | 6, or 1.5 times the floor |
| 16 clients, a second | 51, 56, 63 | **560, 591, 475** | Half of SeaweedFS's 1,348, 1,364, 1,459. Garage: 37, 45, 38 |
| Bytes sent | x2.14, 2.27, 2.22 | x1.00 | x1.05 |
| Gets of 1 KiB, 32 clients, a second | 2,360, 2,463, 2,403 | **17,041, 18,064,** 18,883 | SeaweedFS: 17,827, 19,313, 16,298. Garage: 13,514, 13,030, 12,112 |
| Their p99, ms | 204, 205, 203 | 4.5, 4.0, 3.6 | 10. SeaweedFS: 5.6, 5.0, 5.5. Garage: 5.2, 4.9, 5.6 |
| A seek that reads 1 MiB, p50, ms | 658, 1,214, 1,148 | 332, 234, 276 | 350 |
| The worst of its 15 | 3,562, 2,035, 2,497 | 541, 457, 486 | |
| 2 GiB by `fetch`, s † | 11.0, 10.3, 12.5 | **3.9,** 2.9, **3.8** | libtorrent with a sync: 3.5, 4.0, 3.5. `curl` from nginx with one: 4.2, 4.2, 4.3 |
| By `/files` | 12.7, 12.0, 10.8 | 2.2, 2.1, 2.0 | libtorrent without a sync: 3.1, 2.8, 2.8 |
| By `/lfs` | 25.5, 26.0, 23.3 | 1.9, 1.7, 1.8 | The same |
| Its `publish` † | 20.4, 15.9, 13.1 | 9.5, 12.7, 11.5 | |
| Again, with one byte changed † | 12.6, 12.2, 12.5 | 12.7, 13.0, 13.2 | |
| 20,000 files: `publish`, s | 36.8, 37.2, 38.3 | 14.4, 11.9, **15.2** | 15 |
| Again, with one changed | 62.5, 61.2, 61.5 | 1.6, 1.7, 1.9 | 5 |
| `fetch` | 8.7, 9.7, 8.5 | 3.4, 3.2, 3.3 | 4 |
| Puts of 1 KiB a second | 639, 624, 644 | 1,846, 1,910, 1,765 | 1,500 |
| Their p99, ms | 932, 528, 526 | 33, 30, 33 | |
| Puts of 2 MiB a second | 58, 97, 96 | 153, 154, 160 | 140 |
| An idle laptop: CPU-ms a second | 2.24, 2.34, 2.25 | 0.80, 0.74, 0.78 | 1 |
| Wake-ups | 48, 51, 50 | 8, 8, 8 | 10 |
| An idle keeper: CPU-ms; wake-ups | 3.5, 3.4, 3.3; 75, 71, 69 | 1.8; 19, 18, 18 | Both peers: 0.4 to 0.5; 5 to 10 |
| A new node's first get of 1 KiB, ms | 170, 220, 231 | 1.3, 1.4, 1.7 | 100 more than later ones, which take 0.6 |
| Of 2 MiB | 319, 327, 322 | 60, 56, 59 | Later ones take 6 to 7 |
| Its first put of 1 KiB † | 3,814, 3,812, 3,814 | 6.0, 3.8, 5.4 | Later ones take 2 to 3 |
| Of 2 MiB † | 3,946, 3,748, 3,686 | 115, 119, 115 | Later ones take 23, 20, 25 |

The peers' data and that of the idle rows, the seeks and the first puts was on tmpfs. The old program's small files shared the disk with its blobs and its large file, to save time.
That may have slowed those rows, though they are within the range of earlier runs. The floor of 4.0 CPU-ms is from earlier runs, in which SHA-256 was as fast. The peers' puts and rclone were not recorded.

After the day's fixes, the rows of blobs were taken three more times at aac57449, with no other rig beside them and no old program. Nothing had become slower beyond the noise.
Gets of 1 KiB were 19,105, 18,609 and 22,586 a second, and of 2 MiB 556, 575 and 653, at 9.4, 7.9 and 7.3 CPU-ms for one client. Puts were 1,846, 1,950 and 1,940, and 160, 155 and 185.

`make bench` ran to its end on four cores. Three keepers with 700,000 blobs peaked at 261 MiB as they filled, and at 293 MiB after a restart, where the check allows 300.

## Sizes and a fleet that nothing was tuned on

Ten keepers, by `driftwood-bench`, on tmpfs, in the same series.

| | cf50dd8 | Now |
|---|---|---|
| Gets of 3 kB a second | 3,287, 3,127, 3,106 | 8,820, 10,535, 12,289 |
| Of 50 kB | 3,162, 3,139, 3,205 | 6,074, 6,186, 7,005 |
| Of 5 MB | 39, 36, 42 | 186, 189, 190 |
| By Zipf's law: 3 kB | 8,389, 9,082, 8,658 | 15,511, 16,737, 21,907 |
| 50 kB | 7,247, 4,350, 7,556 | 11,383, 11,531, 10,858 |
| 5 MB | 59, 57, 56 | 262, 266, 251 |
| Puts of 3 kB a second | 621, 622, 622 | 1,634, 2,038, 1,809 |
| Of 50 kB | 623, 614, 620 | 1,119, 1,147, 1,364 |
| Of 5 MB | 39, 39, 39 | 62, 70, 71 |
| 300 MiB by `fetch`, s | 1.66, 1.63, 1.72 | 0.56, 0.55, 0.60 |
| By `/files` | 2.11, 2.06, 1.89 | 0.42, 0.42, 0.42 |
| By `/lfs` | 4.44, 4.13, 4.60 | 0.43, 0.45, 0.44 |
| A seek, p50, ms | 432, 811, 710 | 285, 270, 233 |
| 7,000 files: `publish`, s | 11.0, 11.0, 11.0 | 5.6, 4.4, 5.6 |
| Again; `fetch` | 19, 19, 20; 2.6, 2.5, 2.5 | 0.7, 0.6, 0.8; 1.6, 1.5, 1.8 |
| The first get of 5 MB, ms | 653, 464, 655 | 87, 87, 92, and later 17 to 19 |
| The first put of 50 kB | 3,851, 3,848, 3,848 | 9, 11, 9 |
| Of 5 MB | 3,859, 4,007, 4,010 | **177, 162, 191,** and later 47, 61, 59 |

## The misses

**A get beside one slow holder** is up to ten times slower than before, if that holder is on the reader's campus. [It has its own entry.](../bugs/a-slow-lab-holds-up-its-campus.md)

**Gets of 2 MiB** cost 1.8 to 2.3 times their floor, and **small gets** are level with SeaweedFS's, and not ahead. Profiles of this commit, in shares of the reader's time:

| 2 MiB, 16 clients | | 1 KiB, 32 clients | |
|---|---|---|---|
| SHA-256 | 24% | `net/http`, outside our handlers | 27% |
| TCP to the client | 16% | Our handlers, with the search | 30% |
| Decrypting | 12% | The scheduler | 13% |
| The socket's goroutine | 12% | The socket's goroutine | 8% |
| The cache | 8% | The cache | 8% |
| Copies in memory | 8% | | |

The holders of 2 MiB spend 42% on sealing, 19% on sending and 18% on reading. No function of ours takes over 1% of that reader's time by itself.
[A get's path through memory](../decisions/a-gets-path-through-memory.md) and [small gets](../decisions/small-gets.md) have the earlier attempts. Three more were tried, and none was kept:

| 16 clients, a second | 1 KiB | 2 MiB |
|---|---|---|
| As it is | 13,717, 13,556, 16,119 | 502, 504, 593 |
| A build guided by profiles of gets and puts, in turn with that | 13,032, 14,288, 15,393 | 490, 532, 512 |
| `GOGC=800`, on other cores at the same time | 13,883, 14,732, 16,258 | 468, 534, 653 |
| `GOMAXPROCS=4`, likewise | 15,898, 17,226, 16,465 | 496, 506, 526 |

We had expected the guided build to gain a few percent, but most of the time is in assembly and the kernel. Four threads do help small gets, by 2 to 27%. They are no default, since they would halve what a node can hash on eight cores.

**`fetch` of 2 GiB** is level with libtorrent's, and with `curl` and a sync. The same bytes come by `/files` in 2.1 s, so the rest is probably the file's write and sync. [A later profile](../decisions/a-large-fetch-bypasses-the-page-cache.md) blames the page cache.
**`publish` of 20,000 files** missed by 0.2 s in one run. [Small files on a used disk](../decisions/small-files-on-a-used-disk.md) has its profile and attempts.
**A new node's first large put** is up to 132 ms slower than later ones. That is probably its pace, which has to grow. [A later trace](../decisions/first-calls.md#a-first-put-of-5-mb) confirms it.
