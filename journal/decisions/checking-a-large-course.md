# A large course is checked as fast, file for file, as a small one

**Problem.** `check` and publishing again took [15 times as long for ten times the files](../runs/a-students-and-a-lecturers-day.md#10-files-and-100000). We expected a quadratic loop. There is none: a keeper's profile showed it 18% busy.

Each copy that it checked cost at least 16 KiB of the publisher's quota for hashing. So it checked 16,384 copies at full speed, and then 4,096 a second.
On four keepers, 10,000 files fit in that burst. For 100,000 each has 75,750 copies, of which the rest take 14.5 s (reckoned), and 15 had been measured.

| Option | Verdict |
|---|---|
| Charge less for a small copy | A hostile publisher could have files opened faster, for ever. The price was already below the real cost. |
| A larger burst of bytes | It could have gigabytes hashed. |
| Trust a recent check | Publishing again would succeed on a copy that has just rotted. |
| **Count copies apart from their bytes** | Chosen. The lasting rates are still 4,096 copies and 64 MiB a second. The burst of copies is a million, as is that of its puts, which cost more. |

The profile also showed a new buffer of 32 KiB for each copy, which was 64% of all that a keeper allocated. It now comes from a pool.

Measured in turn, on one set of data: four keepers, a laptop and the command on six cores of a busy machine, with disks in memory. Files had 0.2 to 2 KB. The third run was the quietest.

| Each adds to the last | `check` of 10,000, s | Of 100,000 | The keepers' CPU-s for that | Publishing 10,000 again, s | 100,000 |
|---|---|---|---|---|---|
| aa0f7947 | 1.9, 1.5, 0.87 | 20.8, 21.2, 20.7 | 38, 33, 40 | 1.3, 1.8, 1.06 | 24.1, 25.7, 23.5 |
| A quota of copies | 1.9, 2.1, 1.01 | 14.2, 20.4, 8.6 | 27, 29, 22 | 1.8, 1.8, 0.92 | 11.9, 13.5, 8.9 |
| A pooled buffer | 1.02, 0.94, 0.76 | 12.3, 9.7, 6.6 | 18, 14, 13 | 0.93, 1.04, 0.82 | 9.6, 9.2, 7.3 |

Ten times the files took 11 to 24 times as long, and now take 9 to 12 times. A reader's `check`, which has nothing hashed, took 2.2 and 2.7 s, and 21.5 s.

**What it costs.** A hostile publisher can have a million small copies opened at once, which is about 45 CPU-s at a keeper (reckoned). Puts of stored blobs keep their old price, so it can now have files opened in both ways side by side.
Beyond 256 MiB at one keeper, a course is still hashed at 64 MiB a second. The test is `TestALargeCourseIsVerifiedAsFastAsASmallOneButNotWithoutEnd`.
