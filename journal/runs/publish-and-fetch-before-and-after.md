# Publish and fetch, before and after the second reading and the receipts

Measured, in seconds: cf50dd8's commands and the new ones in turn, three times each. Each turn had three fresh nodes of cf50dd8 with their data in memory.
Nodes and command shared one core of a busy machine. The files lay on ext4 and in its cache, and the small ones had 100 to 4,000 bytes. `diff -r` found every copy right.

| Input | Command | Elapsed, before | After | The command's processor time, before | After |
|---|---|---|---|---|---|
| 10 files | publish | 0.041, 0.03, 0.034 | 0.039, 0.039, 0.048 | 0.015, 0.011, 0.012 | 0.015, 0.017, 0.02 |
| 10 files | fetch | 0.02, 0.02, 0.017 | 0.018, 0.024, 0.022 | 0.016, 0.013, 0.014 | 0.015, 0.017, 0.018 |
| 10 files | fetch again | 0.014, 0.012, 0.011 | 0.013, 0.015, 0.012 | 0.013, 0.011, 0.01 | 0.011, 0.014, 0.011 |
| 20,000 files | publish | 29.8, 25.3, 29.2 | 24, 26.5, 30.4 | 3.14, 2.63, 2.96 | 2.67, 2.92, 3.41 |
| 20,000 files | fetch | 17.7, 23, 31.2 | 19.7, 23.5, 25.3 | 8.46, 13.6, 19.1 | 11.3, 14.8, 15.4 |
| 20,000 files | fetch again | 0.632, 0.813, 0.714 | 0.891, 0.999, 1.07 | 0.591, 0.761, 0.669 | 0.756, 0.928, 1.01 |
| 512 MiB | publish | 10.5, 9.32, 11 | 9.12, 9.2, 10.4 | 2.19, 2.11, 2.18 | 2.28, 2.26, 2.39 |
| 512 MiB | fetch | 2.08, 2.34, 2.99 | 2.35, 2.37, 2.83 | 1.22, 1.41, 2.09 | 1.31, 1.47, 1.59 |
| 512 MiB | fetch again | 0.376, 0.361, 0.382 | 0.389, 0.404, 0.383 | 0.371, 0.357, 0.377 | 0.374, 0.4, 0.374 |

`--dry-run` on the 20,000 files took 0.116 s.

The receipts made a fetch of 20,000 files that were all in place about 0.25 s slower. A profile showed a seventh of its time going to a buffer of 32 KB for each file that it hashed, as in cf50dd8.
With a buffer of the file's size, `BenchmarkFetchingAgainWhatIsInPlace` went from 0.77, 0.82, 0.64 s to 0.59, 0.51, 0.48 s. The table is from before that.
