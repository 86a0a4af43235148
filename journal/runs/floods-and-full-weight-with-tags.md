# Floods, busy hosts and full weight, with tags and blocks

Measured on real processes, once each, on a machine whose other cores were full. None that ended was run in turn with v0.3.1, and no judge found a wrong answer or a loss.

## Floods

`driftwood-lab run flood --nodes 250` on five cores, with [turns](../decisions/turns.md).

| Phase | Gets in time | Puts taken at their first try |
|---|---|---|
| 375 puts a second | 100%, with a p99 of 219 ms | 34% |
| The 30 s after that | 100% | 92% |
| 1,250 gets a second | 99.8% | 100% |
| The three phases at the usual load besides | 100% | 100% |

The judge fails that run, since its 25 puts in a phase are too few to show 99%. Those gets were no overload for five cores. The scenario was not run among 1,600.

Among 6,000 nodes the fill of 0.25 puts a node and second had 99.77% taken with the first form of turns, and 99.61% before them.

### Twice the best load: not shown

On a quiet host of 32 cores, 3,000 nodes were to be played in turn with 51aabf68. The phases took 101 s, and we had allowed 140 for a run. **All three runs of the new code were cut off with no output,** as was one of 51aabf68, and a second just after its figures.
[The lab needs about 130 s to start 3,000 nodes](the-lab-starts-nodes-one-at-a-time.md), so **the first row's fleet was far from whole** in its floods.

| Gets a second that were in time | Its best | Offered | Served | Of the best | Beside 3,600 puts a second |
|---|---|---|---|---|---|
| 51aabf68, 3,000 nodes, two runs | 7,186 in both | 16,500 | 4,229; 3,574 | 59%; 50% | 37%; 36% |
| The first form of turns, 2,400 nodes, two quiet runs | 8,679; 8,538 | 26,400 | 7,450; 7,289 | 86%; 85% | 96%; 95% |
| The same, three runs that lost processors to other tenants | 3,934; 3,546; 5,157 | 26,400 | 3,102; 1,915; 2,995 | **79%; 54%; 58%** | 84%; 82%; 72% |

The first row is of another fleet and another hour, so it does not compare exactly. Each best is the highest of two or three short steps, and so may be too low. The client could not send up to a fifth of a flood's gets, which count as misses.

## `busy-hosts`

| Gets in time | b0df8154 | With turns, sessions that outlast a restart, a cheaper start and the second search |
|---|---|---|
| A campus is lost; it returns; a heal | 100%; 100%; 99.97% | 100% in each |
| A split | 99.67% | 99.67% |
| Every lab restarts | 90.4% | **97.4%** |

**So P16 is still broken in the restart.** What each change adds was not measured apart. A start's main thread takes 46 ms, and took 76: the grammar of all other commands was 20, and a search of `/sys` 12.
Thirty starts still fill the core for two seconds, so most gets of the first second miss. The door refuses about as many in the next four, as everybody catches up. The largest part of a start that is left is the journal's, with 8 ms.

**A get now outlasts an absence of two seconds.** If no lab answers it, it pauses, and searches once more three seconds after its node first found them silent. In the simulator ten gets of ten are then served, where three were refused.
Those three take three seconds, so they count as late. While labs stay down a get costs 26 datagrams, for 24. To let every get of the first three seconds search again cost 33.

## Full weight

| Run | Result |
|---|---|
| `spinning.py start ramp dead split`, three cores | Every limit held. The first get after a cold start took 9.7 s. At 10 gets a second none was refused, and the p99 was 161 ms. With half of the keepers cut off it was 323 ms. |
| `spinning.py flood`, three cores | **Missed:** at 30 gets a second 26% were refused, and 17.8% were neither in time nor refused at once. A keeper then reached 315 MB. |
| The same on five cores | Held: none of 5,402 was refused, the p99 was 269 ms, and no keeper passed 265 MB. The script asks for four cores, so we take the miss for the client's and the disk model's. |
| `fleet.py uplink split`, `BLOBS=160000` | Every limit held. No store grew by over 6% of its size. |
| The same at full weight, on four cores that tests shared | **Upkeep missed twice:** 5,127 B/s at the start, and 5,241 in the minute after the uplink's return, mostly on pulls of records. All else held, and the peak was 278 MB. In the split 838 of 9,036 gets were refused, with the cores full. |
| `busy-processors-starve-repair` | Held. Of 15,260 blobs at two copies 10,580 were left after 23 s, 5,065 after 34 s, and none after 45 s. |
| `frozen` | Held. With two labs dead and all running 7% of the time, the third copies took about 56 s, both at b0df8154 and now. |

The scrub keeps its 72 hours on a disk that gets keep two thirds busy, and needs 82 on one that they always wait for (simulated, in `TestTheScrubKeepsNearItsCycleOnABusyDisk`).
