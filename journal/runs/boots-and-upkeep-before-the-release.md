# Boots and upkeep before the release

What six thousand keepers must show, line by line. All figures are simulated, and each command was run once: `go run ./cmd/driftwood-sim trial ...`. Every answer was right in all of them.

| Must show | Command | Commit | Holds? |
|---|---|---|---|
| Every partition takes puts 10 s after the last of 6,000 keepers starts | `rush --nodes 7200 --seed 4` | be2bf650 | **No.** 104 partitions of 65,536 had no configuration, and the last got one after 25 to 30 s. All 507 puts were taken. |
| 404s after 60 s | The same | | Yes |
| Both, where laptops are drafted | `drafted --nodes 600 --seed 11`, and 12 and 13 | c5b17c83 | **On two seeds of three.** Every partition had its configuration and every 404 was given, but seed 11 refused one put of 489. That was not traced. |
| 99% of calls through two evenings and a morning | `days --nodes 200 --blobs 80000` | 15d14a86 with c5b17c83 | Yes, 100% in all 14 minutes, and no keeper lacked the night's records. That is a tenth of a full index. |
| A calm keeper is under 1,500 B/s, and 600 nodes are within a fifth of 6,000 | `quiet --always-on 10 --nodes 6000`, and 600 | The same | Yes: 1,265 and 1,142 |
| No node passes 5,000 B/s | `shocks` and `consortium`, `--nodes 2400 --always-on 10` | 61bb8aa2 | **No:** see below |

The lines on real processes were not run again. In `drafted` 6 to 24% of the puts took over 2 s, and up to 6.5 s, since they come just as three quarters of the keepers resign.
In `days` four of the twelve labs that close did not say within three minutes that they had handed over. No call failed for it, and it was not traced.

## The worst minute, in B/s

| Event | `shocks` | At 99c8fb03 | `consortium` | At 99c8fb03 | Largest parts of the worst |
|---|---|---|---|---|---|
| A fast cold start | **14,114** | 15,569 | **14,421** | 14,201 | Lists 8,700, keepers' view 2,000 |
| Churn | | | 2,429 | 2,127 | |
| A crowd | 3,726 | 3,902 | 4,038 | 4,356 | |
| A fifth lost | 4,930 | 4,937 | **5,160** | 5,559 | Keepers' view 1,600, lists 1,400 |
| It returns, or is written off | **6,520** | 7,447 | **5,508** | 17,022 | Roster 2,100 and keepers' view 1,500; lists 2,800 |
| A split | **6,686** (the return's minute) | 7,465 | **7,843** | 7,560 | Lists 3,800, and pulls of records |
| Its heal | **5,788** | 6,094 | **5,180** | 5,098 | Lists 1,500, and pulls |
| Every lab restarts | **5,934** | 6,612 | | | Lists 2,300, holders 900 |

In these events under 0.6% of the nodes' minutes are over, and up to 4% in a cold start. `shocks` also has 12,419 in a minute that overlaps its cold start. The cold start of `quiet` with 6,000 nodes took 19,026.
**None of these parts was made smaller.** No one part would bring the events under the limit. On a returning campus of 160 nodes the roster cost each lab 25 to 67 KB, so there is no one hot spot left to spare.
In `consortium` only 69 to 71% of the 404s came back after a fifth of the fleet was destroyed and written off. The trial does not judge that.
It was traced later, with 1,000 nodes on one seed: 78% were 404s, and all but 3 of the other 146 named a gap after a write-off. The trial's site is several campuses, so the contract allows that where the dead could have been a quorum.
Seven or more of 24 keepers are among a random fifth in 19% of the lists, and a key has two lists, so up to 34% of keys may lie in a gap (reckoned).

## Why `rush` still misses

A dump of the leaders showed that the partitions that wait are a few blocks of 30 to 250, which every larger head has left out and which still have the founder's configuration. Their leaders stand by while blocks of 4,096, 2,048 and so on get four seconds each, which is up to 24 s.
Each newcomer that takes a part over begins that wait anew, and nothing tells it how long its predecessor has waited.

| With 5,000 keepers (`--nodes 6000`) | Without a configuration after 10 s | None after | Worst minute, B/s |
|---|---|---|---|
| 61bb8aa2 | 192 | 30 s | 18,669 |
| **The turns count from when the leader began to seek the history** (c5b17c83, kept) | 48 | 15 s | 14,593 |
| And leaders may ask at the boards sooner, two seeds | 200, 133 | Not run on | |
| And blocks shrink twice as fast (f7e18721, undone by e272f9dc), three seeds | 32, 221, 82 | 20 s | 18,049, **110,868**, 18,077 |

The last passed with 6,000 keepers, on the seed on which the kept code fails. It was dropped all the same: it missed on three seeds of four, and on one of them the keeper at the start of the ring, which probably had the top board, was thronged.
The kept change rests on its reasoning more than on its one seed. What should work is to hand the wait on with the history, or to have a head say what it has left out.

## The bounds of the small trials are tight

With 70 nodes, at 4bf338c8, on seeds 1 to 8. Any change of protocol deals seed 1 anew, so `rush` and `roll-out` each fail their test about once in eight such changes.

| Worst minute, B/s | Bound | As it is | Heads take three runs, not eight | No heads where a view is whole | None among a hundred keepers |
|---|---|---|---|---|---|
| `rush` | 7,400 | 5,606 to **7,447** | 5,606 to 7,215 | 5,394 to 5,917 | 5,539 to 5,791 (three seeds) |
| `roll-out` | 6,600 | 5,177 to **6,707** | 5,209 to **7,219** | 5,390 to **7,580** | 5,530 to **6,805** |
| `young` | 7,600 | 5,154 to 6,402 | | 5,818 to 6,692 (four seeds) | 5,518 to 6,369 |

The worst node is mostly a head that spells out six to eleven lists in each of a hundred reports, or the keeper that leads both ends of the ring. Each option moved the worst from one trial to another, so none was kept.

A patch night in `outages` keeps its allowance of 6,500 B/s, since the system cannot bear 5,000. Five runs on three versions took from under 5,000 to 7,115, and three of them were over. It is a known issue, and `TestTheMedianOfEveryShortfallIsWithinItsBound` has it.
The sweep in which keepers find each other was late on 66 seeds of 200 at 952a1dfb, and on one at af978f26. All the overlay's sweeps pass at c5b17c83.
