# Small puts, small files and wake-ups, a second time

Puts of 1 KiB ran at about 1,300 a second, and 20,000 files took 16 to 30 s to publish. Figures are measured on eight cores with six keepers, unless they say otherwise.
[The whole table](../runs/the-table-of-calls.md) was taken later, on a quieter host.

The floors are about 1.2 CPU-ms for a put of 1 KiB and 20 for one of 2 MiB (reckoned). They take 3.5 and 43.
On an unused part of an idle disk the unchanged code made 1,746 to 1,831 puts a second. The worse runs had three causes:
ext4 without a journal steps over lately deleted inodes (making files was 17% of one profile); untouched memory is dear in a VM (`dd` of 2 GiB took 5.3 s, and then 1.0 to 1.7); and the host has other tenants.

| Change | By itself |
|---|---|
| Small copies share a `syncfs` (16b6b74d, taken out in 9184979d) | 1,685 to 1,719 puts a second for 1,746 to 1,831, and a worse p99, though keepers took a tenth less processor time. We had expected it to win. |
| A log for small bodies | Three times the files a second in a model. Not built: after a power cut the copies would not be files. |
| Bodies of up to 32 KiB in the request, as far as the link has just carried as much | 8,000 files in 5.2 s for 6.6, in one run. The next, with the change below, took 7.2. At 100 Mbit/s it is up to 13% slower (simulated). |
| 1,024 locks for names, for 64 | No gain could be shown. |
| The store's inodes lie apart | Not timed alone. |
| A fetch's small files have no names until they are synced | The command took 8.8 to 14.4 CPU-s for 11.9 to 17.9. |
| Above 200 MB/s the publisher sends all three copies | 164 to 183 puts of 2 MiB a second for 150 to 161, on a shared machine. A link of 2.5 Gbit/s may be held near that rate (reckoned). |
| Stealing pieces later; taking them only from the first holder | Fewer bytes, but no more puts. Not kept. |
| Layers share wake-ups, answered requests leave none, and unchanged memory is not saved | An idle laptop wakes 9 to 10 times a second for 11 to 12, and takes 0.81 to 1.14 CPU-ms. `TestMostKeepersResignAfterABoot` later failed on 11 of 30 seeds with the second of these, and on 6 without. |

Enclosing at first took a keeper that had the body quickly from another holder for a fast link, and 98 of 120 puts were refused at 1 Mbit/s (simulated). Only a put's first three keepers count now.

The third to the sixth change together (9184979d and ae260cf0 in turn), on a host that was busy:

| | Before | After | Target |
|---|---|---|---|
| Puts of 1 KiB a second | 899, 744, 816 | 1,297, 1,635, 940 | 1,500 |
| Puts of 2 MiB a second | 71, 68, 106 | 96, 91, 71 | 140 |
| `publish` of 20,000 files, s | 20.8, 24.5, 36.8 | 16.1, 17.9, 29.6 | 15 |
| Their `fetch`, s | 5.3, 6.0, 7.0 | 5.6, 4.2, 6.9 | 4 |

What remains of a small put is about half files and syncs, a quarter the protocols and their datagrams, and a sixth Go's runtime.
At ae260cf0 three keepers with 700,000 blobs peaked at 264 MiB.
