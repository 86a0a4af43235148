# The peak and the calm with an usher and checks

All is measured on real processes. [The usher](../decisions/turns-at-the-uplink.md) and [the calm's changes](../decisions/checks-and-rests.md) have their own pages.

    journal/runs/halls/peak-and-calm.py SHARED ./driftwood 0-8:lossy 9-17:afternoon 18-24:split-at-peak 25-31:campus-lost-at-peak

## In turn with v0.3.1, at e28192ef

The four ran at once on a quiet 32-core VM, three times for each build, in turn. The calm had 90 s of load and no settling.
The cores waited for their host for 125, 3 and 2 s in 51aabf68's runs, and for 8, 1 and 2 s in the others. The audit marked `afternoon` and `split-at-peak` of 51aabf68's first run as overloaded, so the last two pairs compare best.

| First reads, ms | 51aabf68 | e28192ef | Medians |
|---|---|---|---|
| `lossy`: p50 | 152, 140, 140 | 136, 138, 135 | -3% |
| p90 | 393, 362, 362 | 360, 363, 355 | -1% |
| p99 | 736, 730, 718 | 717, 731, 711 | -2% |
| `afternoon`: p50 | 147, 132, 128 | 131, 128, 131 | -1% |
| p90 | 381, 344, 334 | 353, 346, 348 | +1% |
| p99 | 741, 707, 706 | 724, 715, 716 | +1% |
| `lossy`: puts' p99 | 1,790, 1,399, 1,298 | 1,253, 1,194, 1,261 | -10% |
| `afternoon`: puts' p99 | 1,281, 1,289, 1,218 | 1,267, 1,140, 1,074 | -11% |
| `lossy`: the nodes' cores | 3.66, 2.71, 2.70 | 2.63, 2.45, 2.49 | -8% |
| `afternoon`: the nodes' cores | 3.67, 2.69, 2.59 | 2.55, 2.37, 2.45 | -9% |

**First reads in the calm are level with v0.3.1's, and no faster.** No get of either build was late, of about 5,146 a run. No run of e28192ef met a busy host, so whether it is still the more sensitive to one is not known.

Each cell below is the share in time and the p99 in ms, before the fault and during it. A *miss* means that over 1% were not served.

| Run | 51aabf68 | e28192ef |
|---|---|---|
| `split-at-peak` 1 | 86.30, 12,253; 29.81, miss | 99.79, 1,647; 99.83, 1,501 |
| 2 | 88.69, miss; 44.43, miss | 99.72, 1,460; 99.72, 1,356 |
| 3 | 85.89, 12,772; 49.89, miss | 99.65, 1,732; 99.38, 1,855 |
| `campus-lost-at-peak` 1 | 87.65, 14,471; 88.76, 9,811 | 100, 1,196; 100, 1,497 |
| 2 | 87.99, 10,814; 86.44, 9,700 | 100, 1,383; 99.66, 1,298 |
| 3 | 85.34, 12,569; 90.41, 8,025 | 100, 1,385; 100, 1,499 |

`peak.py` exited 0 in all six of e28192ef's, and in none of 51aabf68's. `split-on-busy-processors`, the variants and the hall were not run.

## Half-way through the work

These ran at once on a 32-core VM, three times. The build had the usher, checks, the wider window for rests and a tenth for stranded copies. It lacked the gauge's later mends, the shorter rests and the mended races.
The calm had 90 s of load and no settling, and ran in turn with 51aabf68. The VM's cores waited for their host for 102, 153 and 23 s in 51aabf68's runs, and for 243, 170 and 53 s in the others.

| First reads, ms | 51aabf68 | Half-way | Medians |
|---|---|---|---|
| `lossy`: p50 | 139, 138, 139 | 152, 147, 142 | **+6%** |
| p90 | 362, 359, 356 | 396, 379, 372 | **+6%** |
| p99 | 715, 726, 722 | 786, 764, 731 | **+6%** |
| `afternoon`: p50 | 133, 134, 137 | 149, 136, 136 | +1% |
| p90 | 342, 349, 356 | 389, 357, 364 | +4% |
| p99 | 706, 705, 725 | 774, 726, 744 | **+5.4%** |

This build's times follow the waits for the host, and 51aabf68's do not. So it is the more sensitive to a late core. In the quietest pair it was 1 to 4.5% slower in `lossy`, and up to 3% in `afternoon`.

Each cell below is the share in time and the p99 in ms, before the fault and during it. 51aabf68 was not run again: it had [83 to 89% before, and 26 to 88% during](../decisions/uplinks-at-the-peak.md).

| Workload | Runs | `peak.py` exits 0 |
|---|---|---|
| `split-at-peak` | 99.86, 1,705; **98.97**, 2,051. 100, 1,371; 99.72, 1,587. 99.51, 1,650; 99.38, 1,750 | In two of three |
| `campus-lost-at-peak` | 100, 1,437; 100, 1,394. 100, 1,361; 99.83, 1,596. **98.88**, 2,039; 99.26, 1,818 | In two of three |
| `split-at-peak`, with a twentieth for stranded copies | 99.93, 1,656; 99.49, 1,863. 99.86, 1,570; **98.75**, 2,303. 99.72, 1,643; **98.69**, 2,269 | In one of three |
| `twelve`, likewise: buffers of 20 ms | 99.75, 1,614; 99.96, 1,470 | Yes |
| `small`, likewise: 40 Mbit/s | 100, 1,288; 100, 1,356 | Yes |
| `uneven`, likewise | It did not end within the 150 s that it was given | Unknown |

On six shared cores, earlier builds had 99.23 and 99.94% in `split-at-peak`, and 97.93 and 99.20% in `twelve`. A later one had 100 and **97.90%** in the split, on cores that were full.

## As it landed, at 62f43856

These are on six shared cores each.
`split-at-peak` exited 0, with 100%, 1,549 ms and 99.21%, 1,841 ms. `campus-lost-at-peak` did too, with 100%, 1,485 ms and 100%, 1,251 ms. `deep` overloaded its cores, and is invalid.
`split-on-busy-processors`, `ten` and the hall were not run.

`lossy` was played with 40 nodes for 60 s, beside 51aabf68 on the same cores, which were over 90% busy. So only the two columns can be compared.

| First reads' p50/p90/p99, ms | 51aabf68 | 62f43856 |
|---|---|---|
| 1 | 141/409/792 | 140/411/754 |
| 2 | 157/433/770 | 153/421/844 |
| 3 | 161/457/940 | 165/479/970 |

They are about level. The aim of being faster than v0.3.1 is not shown.

Storm 15, of 60, took one late copy and so broke "traffic dies down". That is not traced.

## A choked uplink

The fleet of `campus-lost-at-peak` had its uplinks cut to 30 Mbit/s for 30 s, which is 160% load, on six shared cores. One run each, of 1,430 gets.

| | Before | Once a lab with a share, and a relay's reader, give no overtime for the node's other gets |
|---|---|---|
| The latest answer | 18.8 s | Under 14 s |
| Answers after 11 s | 20 | 15 |

The audit allows 21.7 s there. A get whose bytes still flow has up to four seconds beyond its ten. A laptop that crosses by itself, and has not lately seen its link fast, can still wait longer.
`policed-link-is-flooded` and `busy-links-starve-repair` held, once each.
