# `afternoon` and `lecture-hall`, for v0.3.0

Measured at 22553269, in turn with cf50dd8, three times each, on a 32-core VM that ran nothing else. The two workloads ran at once, on 16 cores each:

    journal/runs/halls/side-by-side.sh AUDIT ./driftwood:afternoon+300s ./driftwood:lecture-hall

`afternoon` played its five minutes of load, but not the two phases without load that follow. `lecture-hall` was whole. No phase with gets was overloaded. A pair is first reads' p50 / p99 in ms.

## `afternoon`

All six runs pass, with every one of 17,210 gets or so in time. The floor is 120 / 638.

| | cf50dd8 | Now |
|---|---|---|
| First reads | 125 / 700, 125 / 701, 123 / 700 | 125 / 701, 125 / 699, 126 / 700 |
| All gets | 85 / 659, 86 / 660, 85 / 661 | 80 / 655, 82 / 655, 81 / 650 |
| Puts' p99 | 1,140, 1,162, 1,101 | 1,099, 1,142, 1,137 |
| Bytes sent for each delivered | 0.82 | 1.05, 1.04, 1.04 |
| Cores | 3.4, 3.3, 3.2 | 2.4, 2.5, 2.4 |

First reads are level, at a tenth over their floor. They take a quarter less processor time, and a quarter more bytes, probably since a home fetches a blob and passes it on.

## `lecture-hall`

All three runs of today's code pass, with every get in time. All three of cf50dd8 fail, and in each some gets had no answer in time.

| | Bell | Morning | Afternoon | Second bell |
|---|---|---|---|---|
| Floor | 122 / 316 | 121 / 364 | 122 / 368 | 141 / 376 |
| Now, p50 | 133, 134, 133 | 150, 148, 150 | 145, 144, 144 | 124, 126, 130 |
| p99 | 636, 699, 523 | 558, 641, 610 | 568, 530, 546 | 776, 795, 872 |
| Crossings | 0.68, 0.76, 0.37 | 0.85, 0.84, 0.84 | 0.91, 0.91, 0.90 | 0.83, 0.89, 0.90 |
| cf50dd8, p50 | 426, 5,321, 435 | 161, 170, 164 | 175, 173, 173 | 222, 615, 9,986 |
| p99 | Over 1% failed | 861, 1,093, 936 | 1,186, 908, 1,033 | 15,897, and twice over 1% failed |
| Gets in time, % | 58, 42, 65 | 100, 99.7, 99.95 | 99.8, 99.9, 99.8 | 86, 56, 43 |
| Crossings | 22, 24, 16 | 1.15, 1.20, 1.16 | 1.50, 1.49, 1.47 | 4.7, 5.4, 6.8 |

v0.1.0 (8081ce5) played it once afterwards, alone on 16 cores, and failed. In the four phases 42, 99.0, 83 and 20% of its gets were in time, with 24, 1.41, 2.14 and 7.5 crossings. Its morning's first reads took 350 / 2,532.

[At 8f95f414](a-campus-at-full-size.md), on fewer cores, the morning's p99 was 525 to 556 and the second bell's 701 to 722. Both are higher now, by about a tenth. The two series were not taken in turn, and the cause was not sought.
