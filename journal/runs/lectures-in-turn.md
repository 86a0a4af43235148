# Lectures, pages and an exam, in turn with v0.3.1

[The script](lectures-in-turn.sh) played an independent test's students against 51aabf68 and 0bb4cb79 in turn, on a quiet AMD EPYC VM of 32 cores. Each round had three new seeds side by side, on separate cores, with new files and recordings.
All figures are measured, and are the range of the three. The router kept up in every run. There are sixteen labs on eight campuses, but for the exam's ten on five.

## Starts and seeks

Students are 80 ms from their campus, and each has a twin that does the same with nginx and BBR. The target is 1.5 times nginx's p95, plus 0.3 s, and all six runs held it. A row has 12 to 45 seeks and a few starts, so many p95s are the worst case.
The runs are of fixed length, so v0.3.1 managed only 1 to 3 seeks at 1 Mbit/s. One of its runs with mpv was ended after four minutes.

| p95, s | nginx | v0.3.1 | Now | With mpv: nginx | v0.3.1 | Now |
|---|---|---|---|---|---|---|
| Start, 1 Mbit/s | 3.8 | 18 to 37 | 4.5 | 6.2 to 6.3 | 32 to 37 | 6.9 |
| 4 | 1.8 | 6.5 to 9.8 | 2.3 | 2.0 | 11 to 15 | 2.7 to 2.8 |
| 20 | 0.7 to 0.9 | 2.0 to 2.6 | 0.9 to 1.0 | 1.2 to 1.3 | 2.2 to 3.1 | 0.9 to 1.0 |
| 100 | 0.8 | 1.2 to 1.5 | 0.9 | 1.2 | 2.8 to 3.1 | 1.0 |
| Seek, 1 Mbit/s | 1.7 | 21 to 29 | 2.2 to 2.4 | 2.0 to 2.2 | 54 to 120 | 1.3 to 1.6 |
| 4 | 1.3 to 1.4 | 12 to 15 | 1.4 to 1.8 | 0.6 to 0.7 | 27 to 42 | 0.8 to 1.0 |
| 20 | 0.6 to 0.8 | 2.2 to 3.4 | 0.5 | 0.6 to 0.7 | 4.8 to 5.0 | 0.4 |
| 100 | 0.8 | 1.4 to 2.0 | 0.3 to 0.4 | 0.5 | 1.6 to 2.7 | 0.4 |

Lectures of 70% of the link played for 15 s with no stall, at every rate. With v0.3.1 they stalled for up to 42% of the time.

## The test's own three

| | v0.3.1 | Now | Limit |
|---|---|---|---|
| `video` exits with 0 | Never | In all three | |
| A first start over its floor, at home; on a train | 4.7 to 7.1; 4.2 to 5.4 | 2.6 to 2.7; 2.4 to 2.5 | 3 |
| A seek over its floor | 4.4 to 4.9; 5.5 to 6.5 | 1.7; 1.4 to 1.5 | 2.2 |
| `pages` exits with 0 | Never | **In one of three** | |
| A page, s, on campus; at home. nginx takes 1.4 | 3.6 to 4.1; 5.9 to 6.4 | 0.42 to 0.53; 0.72 to 0.86 | 1 |
| `fetch` over its floor | 3.4 to 4.9; 6.3 to 7.6 | 1.8 to **3.2**; 1.8 to **2.9** | 2 |
| `exam` exits with 0 | In all three | In all three | |
| Its last student over the floor | 1.23 to 1.24 | 1.18 to 1.27 | 1.3 |
| Its crossings, untraced | 1.29 to 1.33 | **1.43 to 1.76** | |

`pages` had only two or three cores for its 25 nodes, and the worst run had two. So we played that run's seed again on five shared cores, without nginx, and in turn with 8e8bc6f4.
At af9a4fca it exited with 0 three times of three. `fetch` took 1.2 to 1.6 times its floor, against 1.2 to 1.4, and the nodes 85 to 97 CPU-seconds, against 84 to 89. One run before those, beside other work that filled the cores, was invalid.

## Among 128 labs

The first run was on five shared cores, at about 7cc29631. That is before a player's second lookup went, and before one source began a transfer alone. Its lectures had been published only five seconds earlier, so some fourth copies may have been missing.
Seeks held at every rate, and so did later starts. **A node's first start in a course missed at all four:** the worst took 8.6, 3.4, 1.56 and 1.58 s, against limits of 6.0, 3.1, 1.51 and 1.54. It meets some fifty keepers for the name, and a stranger at each step down.
A second run, at af9a4fca and with the fourth copies in place, took **5.97, 3.44, 1.77** and 1.35 s, against 5.95, 3.06, 1.44 and 1.51. Its seeks held too.
Among 6,000 keepers that start should be slower still (reckoned).

## The repository's benchmark

`driftwood-bench --only lecture,pages`, once, on five shared cores. It has no delay, and the node's own limit stands in for the link.
At 1, 4, 20 and 100 Mbit/s a start took 1.6, 1.1, 0.21 and 0.05 s, the slowest seek 1.8, 1.2, 0.24 and 0.05, and nothing stalled.
