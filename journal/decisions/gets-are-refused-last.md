# Gets are refused last

**Problem.** Among [60,000 nodes](../runs/where-the-time-goes.md), 82% of the gets that missed in a restart were refused at [the door](shedding.md), and a flood of puts took the gets down with it.
Puts and gets had one onset, a lag of 250 ms, so by the time that a put was refused a get was too. And the door went by medians of seven samples, which at a laptop are up to 14 s old:
in the simulator it stayed half shut for six seconds after the lag had gone.

Each figure is of one run. The simulated hosts have 30 to 50 nodes, so a single put fills one for a tenth of a second, and differences under five points mean little.

## Puts

Simulated: 150 nodes on hosts that are 40% busy, and for 30 s twice as many puts as gets, which is four times what the hosts can take. Gets had a ramp from 250 to 450 ms.

| Puts are refused | Gets in time | Puts taken |
|---|---|---|
| From 50 to 150 ms of the median | 79% | 25% |
| From 10 to 50 ms of the median, once it has passed 90 | 86% | 20% |
| The same, of the *peak*: two waits in a row, fading slowly | 94% | 16% |
| From 50 to 150 ms of the peak | 84% | 23% |
| From 40 to 100 ms of the peak | 98% | 21% |
| **From 30 to 100 ms of the peak, with four draws in two seconds** | 91 to 93% | 23% |
| From 10 to 60 ms, with four draws | 97% | 20% |

With half that flood, among 250 nodes, the old door had 87% of the gets in time.
The draws cost gets a few points in a flood. We keep them, and the higher ramp, because a machine that is merely busy has such lags too, and would else refuse a publisher's puts.
**So a flood of puts still costs gets,** mostly in its first four seconds: what was let in before any lag showed is by then two seconds' work.

## Gets

A get is now refused by the last two waits here, and by the keepers' word only while that is under a second old.

| Simulated: gets in time, each second, where about 400 is the best | Offered 530 | 660 | 790 |
|---|---|---|---|
| The medians, from 50 to 250 ms | 314 | 342 | 255 |
| The latest waits, from 50 to 250 ms | 390 | 395 | 351 |
| From 150 to 350 ms | 429 | 414 | 326 |
| From 150 to 450 ms | 440 | 412 | 294 |
| From 250 to 450 ms | 458 | 342 | 247 |

We had expected a high ramp to be the cure. It is not: in a restart of every lab the lag is seconds or next to nothing, and the ramps served 66 to 69% where the old door served 60%.
Keepers drop requests that are half a second old, so the ramp is from 100 to 400 ms. Its onset is still 250.

## A search that has missed its time

Real: 300 nodes and the lab on three shared cores, offered 2,100 gets a second straight after 900, which they serve in full. Settings were changed in the running fleet, for 20 s each.

| Gets answered, each second | |
|---|---|
| Before | 180, 442, 706 in three successive spans of 10 s |
| From 150 to 450 ms; from 50 to 250 | 331 to 512; 457 to 467 |
| The keepers' word holds for 4 s | 316 to 339, with the cores 14% idle |
| A home never refuses to fetch for others | 224 to 326 |
| **From 100 to 400 ms, and a search that has brought nothing in 2 s is ended** | 354, **803, 727** |

Half of the labs' requests were from searches that were already late, each of which asked about twenty times in its seven seconds (reckoned from the counts).

## What is left

- **Twice the load, at 80% of the best, is not shown on real processes.** That fleet's best was not found: it is over 890 a second. No flood of puts was played on real processes with this door.
- The first ten seconds of a sudden flood serve under half of the best, and a get in an overload still costs several times a calm one's datagrams.
- While gets alone overload a fleet, no put is taken and no 404 is given.
- On shared cores a refusal takes from the labs: 2,100 calls a second at the laptops and the lab's own driver had over four fifths of the three cores.
