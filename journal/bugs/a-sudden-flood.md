# A sudden flood of gets leaves under 80% of the best

**How it showed.** The check of the promises gave 24 real nodes on one core two and a half times the gets that they can serve, out of a calm, for 25 s. They served 496 a second in time, which is 77% of their best of 643.
By five seconds it was 334, 421, 519, 565 and 636, and 614, 580, 534, 454 and 63 a second were served too late to count. No answer was wrong. That was one run, and the run with another seed held. Found by an independent check of the core.

The trial `floods` does not show it, since it raises its gets by steps. With a calm before the flood, the simulator does. These are 70 nodes, and the gets in time each second:

| Flood, times the calm's gets | Seed | Best step | The flood, by five seconds | Of the best |
|---|---|---|---|---|
| 6 | 1 | 78 | 34, 75, 65, 50, 72 | 76% |
| 6 | 3 | 85 | 47, 85, 82, 77, 75 | 86% |
| 16 | 1 | 78 | 40, 33, 33, 43, 32 | 47% |
| 16 | 2 | 85 | 42, 32, 40, 42, 50 | 49% |
| 16 | 3 | 85 | 41, 35, 55, 44, 43 | 52% |

Six times the calm is about two and a half times the best, and sixteen about seven. With 50 nodes, three seeds did 85 to 99% at six times. With 25 it was not missed.

**Cause.** Not traced. The likely one is that [nothing is refused before 250 ms of lag](../decisions/shedding.md#the-limits), so the first seconds let in a backlog whose work is wasted.
That does not explain the heavier flood, which does not get better with time.

**Still open.** No fix was tried. A lower onset was measured before, and had merely busy machines refuse gets.

**Tests.** `TestAFleetDoesFourFifthsOfItsBestInASuddenFlood` is expected to fail. It floods 70 simulated nodes at two and a half times their best, and its first seed does 77%.

**Since then.** The test has passed unmarked since 151f9133.
