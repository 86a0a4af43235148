# The main job at 90d8565a, in turn with v0.3.1

**Calm figures may be at most 5% worse than 51aabf68's, and some are not within that:** the tail of `lossy`, the p90 of `afternoon`, and the second bell. P16 holds for neither build. The causes were not sought.

All is measured, three times each and in turn, on a 32-core VM. The workloads ran at once: `afternoon` and `lossy` on nine cores each, `lecture-hall` on ten, and two seeds of `busy-hosts` on two each.

    journal/runs/halls/main-job.py AUDIT PROMISES ./driftwood ./driftwood-bench

**The phases were shortened,** so this does not show that the whole workloads pass. `afternoon` and `lossy` had 110 s of load, not 300, and settled for 20 s, not 90. The hall's doors, morning and afternoon took 40, 50 and 80 s, not 60, 90 and 120.
`busy-hosts` had 15 s of churn, not 45, and no recovery or reading back. The VM's cores waited for their host for 121, 9 and 363 s in 51aabf68's runs, and for 5, 221 and 58 s in the others.

## The audit

All 18 runs pass. One get was late, in the third `lossy` of 90d8565a, whose router was overloaded. Times are first reads' in ms. Bold marks a median that is over 5% worse.

| | 51aabf68 | 90d8565a | Medians |
|---|---|---|---|
| `afternoon`: p50 | 136, 130, 139 | 137, 140, 140 | +3% |
| p90 | 347, 336, 350 | 355, 374, 365 | **+5.2%** |
| p99 | 722, 719, 710 | 737, 794, 744 | +3% |
| Puts' p99 | 1,203, 1,256, 1,238 | 1,149, 1,151, 1,124 | -7% |
| Bytes sent for each delivered | 1.16, 1.14, 1.15 | 1.17, 1.20, 1.17 | +2% |
| The nodes' cores | 3.03, 2.53, 2.89 | 2.34, 2.52, 2.44 | -16% |
| The worst node's upkeep at rest, B/s | 1,000, 853, 976 | 910, 1,050, 899 | -7% |
| `lossy`: p50 | 147, 145, 145 | 149, 152, 150 | +3% |
| p90 | 368, 367, 365 | 389, 398, 402 | **+8%** |
| p99 | 733, 729, 749 | 769, 793, 808 | **+8%** |
| Puts' p99 | 1,531, 1,558, 1,372 | 1,329, 1,199, 1,140 | -22% |
| Bytes sent for each delivered | 1.18, 1.18, 1.14 | 1.19, 1.20, 1.21 | +2% |
| The nodes' cores | 3.13, 2.66, 2.95 | 2.45, 2.60, 2.54 | -14% |
| The worst node's upkeep at rest, B/s | 845, 919, 807 | 926, 976, 1,051 | **+16%**; the mean node's +2% |
| `lecture-hall`, the bell: p50; p90 | 138, 134, 138; 324, 310, 322 | 140, 141, 140; 318, 344, 325 | +1%; +1% |
| p99; crossings | 890, 782, 749; 0.96, 1.03, 0.78 | 780, 814, 718; 0.95, 0.98, 0.86 | 0%; -1% |
| The morning: p50; p90 | 154, 152, 155; 346, 355, 352 | 152, 155, 155; 323, 342, 343 | +1%; -3% |
| p99; crossings | 592, 778, 652; 0.83, 0.86, 0.83 | 545, 727, 554; 0.84, 0.82, 0.82 | -15%; -1% |
| The afternoon: p50; p90 | 150, 148, 150; 355, 346, 356 | 153, 160, 153; 347, 372, 360 | +2%; +1% |
| p99; crossings | 582, 583, 598; 0.88, 0.85, 0.87 | 576, 592, 586; 0.89, 0.85, 0.87 | +1%; 0% |
| The nodes' cores | 2.32, 2.11, 2.49 | 1.98, 2.32, 2.11 | -9% |
| The second bell: p50; p90 | 125, 124, 128; 354, 356, 357 | 132, 137, 141; 372, 378, 379 | **+10%; +6%** |
| p99; crossings | 560, 574, 583; 0.77, 0.75, 0.70 | 675, 545, 668; 0.87, 0.74, 0.82 | **+16%; +10%** |

The builds' ranges do not overlap in any bold figure, but for the second bell's p99 and crossings.

## `busy-hosts`

Each pair is seeds 1 and 2 of one run. The scenario raises its gets until the core is 70% busy, so **the builds did not have the same load:** by the medians, 90d8565a had a fifth more.

| | 51aabf68 | 90d8565a |
|---|---|---|
| A split: gets in reach and in time, % | 95.4, 95.0; 98.7, 97.7; 97.3, 96.6 | 99.6, 99.7; 97.6, 99.4; 99.1, 99.3 |
| Every lab restarts: the same | 92.5, 95.6; 94.3, 93.7; 88.3, 89.1 | 95.5, 95.8; 88.4, 89.5; 91.4, 90.8 |
| Its gets that count | 5,322, 4,624; 4,877, 4,917; 3,829, 4,166 | 5,415, 5,717; 5,974, 4,859; 5,727, 5,730 |
| Its p50, ms | 14, 14; 15, 16; 18, 19 | **17, 18; 36, 27; 30, 32** |
| Its core, % busy | 68, 66; 70, 69; 74, 80 | **76, 77; 92, 87; 86, 89** |
| The p50 as a campus returns; in the heal, ms | 14 to 19; 13 to 18 | **19 to 29; 14 to 37** |
| The worst of the other phases, % in time | 99.65 | 99.40 |
| The worst minute of upkeep, B/s | 4,071 to 4,542 | 3,644 to 4,689 |

The split is better, and reaches 99% in five runs of six. The restart misses it in all twelve. Its median fell from 93.1 to 91.1%, which is well inside both ranges, so a regression is neither shown nor ruled out. No other promise that was checked broke.

## Small calls

Each is one short row on eight cores, while `busy-hosts` booted on others: 5,000 puts, or a second of gets. The noise is larger than either difference.

| Of 1 KiB, a second | 51aabf68 | 90d8565a | Medians |
|---|---|---|---|
| Puts | 1,619, 1,860, 1,597 | 1,796, 1,429, 1,837 | +11% |
| Gets | 18,321, 19,871, 14,816 | 16,800, 17,385, 15,641 | **-8%** |
