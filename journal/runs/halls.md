# Lecture halls on real processes

All figures are measured with the consortium's audit, through [run.py](halls/run.py), which also defines the variants. A cell is first reads' p50 / p99 in ms, and crossings.
Every get was in time unless a share is given. Runs marked *idle* had a machine of 32 cores with one other run beside them. The rest had 5 to 12 cores of a shared one.

## `lecture-hall`

| Run | Bell | Morning | Afternoon | Second bell |
|---|---|---|---|---|
| libtorrent, idle | 186 / 1,310, 2.72 | 296 / 971, 1.14 | 243 / 835, 1.49 | 214 / 1,049, 1.88 |
| 884a2708, idle, straight after | 134 / 818, 0.84 | 148 / 551, 0.84 | 152 / 571, 0.89 | 124 / 643, 0.87 |
| Shortly before that | 134 / 767, 0.70 | 148 / 523, 0.84 | 154 / 574, 0.90 | 126 / 473, 0.91 |
| 5f0c4c6e | 137 / 894, 1.08 | 158 / 637, 0.86 | 158 / 567, 0.88 | 135 / 770, 0.87 |

The aim was half of libtorrent's crossings. That holds at the bells, and **not in the morning or the afternoon,** where half would be 0.57 and 0.75. A blob with no copy on a campus must cross once, and about three in four have none.

## The bells alone, when every blob must cross

The aim for the first bell is a p99 of 1,100 ms and 1.15 crossings. Its 11.9 MB need about 1,030 ms of the uplink.

| Variant | First bell | Second bell |
|---|---|---|
| One lab, with a window for each transfer | 153 / **1,148**, 1.08 | 157 / 729, 0.90 |
| One lab, with [one window](../decisions/one-window.md) | 151 / 920, 1.08 | 157 / 701, 0.88 |
| Eleven labs, with a window for each transfer | 135 / 1,034, 1.09 | **916 of 917,** 161 / 1,575, 1.03 |
| Eleven labs, with one window | 132 / 1,092, 1.10 | 152 / 1,244, 1.03 |
| The same at 30eac339 | p99 **1,200**, 1.11 | |
| The same at 5f0c4c6e | 118 / **1,101**, 1.11 | **916 of 917,** 158 / 1,585, 0.94 |
| 70% of the laptops behind NAT | 134 / 930, 1.07 | 148 / 737, 0.78 |
| The lab has 100 Mbit/s, and takes itself for 1 Gbit/s | **265 of 380** | **680 of 839** |
| It measures its link, and moves readers | 209 / 1,643, 1.08 | 186 / 1,232, 0.89 |
| The only lab dies 0.5 s in (an early version) | 259 / 1,831, 1.75 | 187 / 1,455, 0.83 |

**Eleven labs do not reliably meet the aim.** One home fetches its blobs in turn. Eleven share the uplink evenly, so the three largest blobs all end last. To order them, homes would have to talk to each other, which was not built.

## 150 laptops open one fresh blob of 2 MB within a second

| The home | First reads, crossings |
|---|---|
| Is well | 620 / 907, 1.08 |
| Is killed after 0.15 s | 1,148 / 1,502, 1.19 |
| Flips a bit in all that it sends | 975 / 1,366, 2.13 |

An earlier version on ten cores, which it overloaded, took 1,437 / 1,703 with a sound home.
Simulated with 500 readers at 5f3a8f4d (`trial hall --nodes 1000`), all were in time, with p99s of 444, 796 and 744 ms, and 1.05, 1.35 and 2.11 crossings.

## Other workloads

| Workload | First reads |
|---|---|
| `afternoon`, 100 s, idle: cf50dd8, twice | 125 / 698; 124 / 700 |
| The same at 884a2708, straight after | 120 / 695; 119 / 695 |
| `eduroam`, whole, three passes with [seniority](../decisions/access-points.md) | 99.84 to 99.86% in time; 197 / 1,284; 197 / 1,289; 202 / 1,326 |

A first comparison put three workloads on eight cores each, side by side. It overloaded the machine, cf50dd8 and libtorrent most, so its figures say nothing.
