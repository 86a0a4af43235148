# A large fetch bypasses the page cache

**Only the sum from memory was kept.** The direct writes and the narrower window (636bbdf7 and fd9324bb) were undone by 2d703561.
Part of their gain may be this VM's, and they had not run on XFS, a hard disk or a long link. With the sum from memory nothing reads the file back, so a fault there would go unseen.

**Problem.** `fetch` of 2 GiB was [level with libtorrent](../runs/the-table-of-calls.md), where it should be ahead. We had blamed the disk and the sync.

All figures are measured, with six keepers on ext4, on six cores of a busy VM whose speed varied by half. So they compare only within a row, and not with that table.

| The command's profile, at aa0f7947 | Share of 11.9 CPU-s |
|---|---|
| Writing into the page cache, one write at a time | 38%, of which 30 is clearing new pages |
| SHA-256, of each part and of the whole | 31% |
| Reading the socket | 8% |
| Starting writeback | 4% |

Those writes were 4.5 s of its 6.2. On this VM, memory that has lain free is slow to touch: `dd` with a sync took 2.6 and 10.7 s through the page cache, and 0.9 to 2.7 s past it. Real hardware may gain less.

**The floor** is the file's one SHA-256, 1.4 to 1.7 s. Its three hashes, the cipher and the sockets take about 18 CPU-s in all processes, which is 3 s on six cores. `/files` took 2.2 to 3.2 s here.

| Seconds, in changing order | Before | After |
|---|---|---|
| The sum is taken from memory, and not read back | 5.7, 8.9, 6.8, 8.1 | 5.8, 6.3, 5.2, 3.7 |
| And whole pages are written directly | 5.8, 6.3, 5.2, 3.7 | 3.9, 3.5, 4.2, 4.2 |
| And the window is no longer doubled | 3.7, 3.8, 3.7, 3.5 | 4.2, 4.0, 3.8, 4.0 |
| All three, on a slower host. libtorrent with a sync took 8.4, 8.9 and 8.6 | 8.8, 6.6, 8.4 | 6.1, 5.9, 5.6 |

[An earlier entry](large-downloads.md) held that direct writes need the parts in order. They do not, if each part's ragged ends go through the page cache. They were used from 64 MiB, on ext4 and XFS. XFS and hard disks were not run.
The command peaked at 84 MiB. In a fixed order the second change seemed to gain nothing, because each run had the pages that the one before had just freed.

**The third change is a price.** With direct writes the doubled window filled up, and a killed fetch lost 12 to 26 MiB, where `TestCourses/LargeFile` allows 16. It failed four runs of six, and the old code none. With one window it lost 7 to 13.

| Not kept | Result |
|---|---|
| To allocate each part's blocks first | No faster, and 900 extents for 50 |
| No check of each part in the command | 3.3, 3.3, 3.7 s for 4.3, 3.9, 3.3. It would write bytes that only the node had checked |
| A cache of 64 MiB at the node | 4.4, 3.7, 3.8 s, so no gain |

With all three, SHA-256 is 55% of the command's time. Whether it is ahead of libtorrent on eight idle cores has not been measured.
