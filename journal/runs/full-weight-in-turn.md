# Cuts and spinning disks at full weight, beside v0.3.1

Measured on real processes, on a quiet host of 32 cores: 51aabf68 and c82db232 in turn, three times each. Five fleets ran side by side, on cores of their own. Every answer was checked, and none was wrong.
The fleets have 24 keepers on eight campuses, with stores that are 54% full of tiny blobs: 267,000 copies each at full weight, or a tenth of that. A cut lasts 90 s, and two minutes were watched after it.

| | 51aabf68 | c82db232 |
|---|---|---|
| **One campus loses its uplink, full weight:** the most that a store grows, % of its size | 28.5, 31.4, 34.0 | Under 6 in each |
| … surplus copies | 435,000, 459,000, 512,000 | 77,000, 76,000, 75,000 |
| … deleted in the second minute after the heal | 3, 7, 10 | 562, 558, 496 |
| … p99 of a get in the first minute, ms | 1,375, 1,404, 1,404 | 120, 168, 179 |
| … the worst upkeep in that minute, B/s | 96,101, 102,048, 113,199 | **18,121,** 3,273, 3,304 |
| … the largest keeper's peak, MB | 347, 354, 358 | 282, 271, 272 |
| **A split in halves, full weight:** surplus copies | 440,000, 473,000, 522,000 | 396,000, 351,000, 282,000 |
| … deleted in the second minute | 25, 52, 55 | 520, 586, 672 |
| … gets late or refused in the first minute, of 6,000 | 57, 58, 53 | 2, 0, 1 |
| … the worst upkeep in that minute, B/s | 26,646, 28,826, 31,943 | 3,296, 3,291, 3,256 |
| **The uplink, at a tenth:** the most that a store grows | 46.1 in each | Under 6 in each |
| **The split, at a tenth:** the same | 19.2, 18.0, 19.8 | Under 6 in each |
| **Six keepers on spinning disks:** a cold start's first get, s | 127, 126, 137 | 10.1, 5.6, 3.9 |
| … 10 gets a second for each: refused; p99 of all, ms | 91 to 94%; 6,000 | None; 177, 154, 151 |
| … offered 30: refused; p99, ms | All | 0, 0 and 1 of 5,300; 590, 424, 626 |
| … half of the keepers cut off: refused; p99, ms | 36 to 77%; 3,400 to 5,500 | None; 257, 246, 286 |
| … the largest keeper's peak, MB | 500, 399, 441 | 273, 275, 271 |
| Runs of the five that held every limit | None of 15 | 13 of 15 |

**The surplus goes within a day.** After the split the fleet deletes 0.36 to 0.47 copies a second for each store. A twentieth of such a store is 24,700 copies, so 15 to 19 hours (reckoned from one minute).
At full weight the split's 90 s are too short to reach that twentieth, so only the runs at a tenth show the bound there.

**Two runs missed the limit on upkeep,** both of the first fleet. Its start, which is a reboot of every lab and a vouch, took 9,462 and 9,309 B/s, and one heal took 18,121. 51aabf68's starts took 3,746, 6,439 and 3,653. Neither is traced.
During a cut a quarter of the first fleet's gets are refused under both programs, since one of the two readers is behind it.

## The operator's verdicts

Measured once each at 90c13462, on cores that other work kept full, under gets and puts. Every verdict was true, and every limit held.

| | 24 labs at full weight | Four servers, with four million copies each |
|---|---|---|
| `health` | All is well, in 0.5 s | All is well, in 4.7 s, covering every key |
| `ok-to-stop` | Yes, in 0.3 s | Yes, in 15.5 s |
| … `--for-good` | Yes, in 33 s | Not run |
| The largest keeper's peak, MB | 258 | 1,093 |
