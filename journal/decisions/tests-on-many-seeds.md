# Tests that depend on their seed are judged by a rate

All figures are simulated.

## The problem

A change of protocol changes every random draw after it, so each simulated test gets what amounts to a new seed. A design review estimated that about four stories then fail with nothing broken. Changing a seed is forbidden, so each such failure invited another special case in the protocol.

[A survey of 51aabf68](../runs/tests-on-other-seeds-at-51aabf68.md) found the cause of one or two of those, and showed two larger sources that the review had not counted. The tests of `transport/pull` fail about four times on each new deal. And one fresh storm in 150 misses a limit, so nine deals in ten would have failed one of the 340 in `make test`.

## The choice

A test that is shown to miss on other seeds keeps its body and its limits, and begins with `luck.Rated` and its baseline. It is played on 5 seeds, its own among them, and then on 10, 20 and 40.

- A crash, a breach of safety, or a failure without the recorded symptom fails it on any seed.
- It passes as soon as it has missed no more often than the baseline.
- It fails as soon as Fisher's exact test gives its excess a chance under 0.001. So four looks give a false alarm under once in 250 times.

A test that has not been shown to miss is as it was: one failure fails it.

| Option | Verdict |
|---|---|
| A fixed *k* of *n*, at the measured rate | It fails up to half the time with nothing changed. With slack it needs all *n* seeds every time. |
| Replay any test that fails, and judge the replays | It needs no baselines, and covers tests that no survey has caught. But it is rerunning until it passes, and it would excuse a rare failure that is new. |
| Wald's sequential test against the recorded rate | It takes that rate as known. One miss in 40 could be anything from 0.1% to 13%, so its stated risk would be false. |
| The same against the baseline's posterior | Reckoned only. With a single worse rate as the alternative, the posterior adapts, and a test that misses on every seed may never fail. A mixture mends that, but is hard to explain. |
| Playing the parent commit beside each test, as the review proposed | Twice the time, it needs the history, and small losses add up unseen. |
| **Fisher's test at four looks (kept)** | It allows for the baseline's own error, and a look's seeds run side by side. |

Each play is a process of its own, with `DRIFTWOOD_SHIFT` added to every seed. So no test had to be rewritten to return an error, and one command measures any test at any commit.

## What it catches

`TestFalseAlarmsAreRareAndRegressionsAreCaught` plays the rule itself 5,000 times, each with a new baseline of 40 seeds.

| True rate, then and now | The test fails | Seeds played, on average |
|---|---|---|
| 2%, unchanged | 0.00% | 8 |
| 5%, unchanged | 0.00% | 11 |
| 20%, unchanged | 0.12% | 16 |
| 50%, unchanged | 0.04% | 17 |
| 5% to 30% | 31% | 30 |
| 5% to 50% | 93% | 20 |
| 20% to 70% | 91% | 22 |
| 50% to 100% | 99.98% | 19 |

We planted a slowdown: followers copy the list of keepers less often than every 2 s. `TestWhenAllKeepersDieTheListsEmptyAndFillAgain` misses on 3 seeds of 40 without it.

| Least pause | Misses of 40 | Rated |
|---|---|---|
| 3 s; 5 s | 3; 1 | No worse |
| 8 s | 24 | Fails |
| 12 s | 40 | Fails |

`sim/planted` keeps the last, and a put that is acknowledged at two copies, which a rated story must refuse on its first seed.

## What it does not catch

- **A small loss.** One seed would have caught a rise from 5% to 30% as often, three times in ten, and would have cried wolf once in twenty. `make soak` plays all 40 seeds, so no lucky start ends a test early, but only a larger baseline sharpens it much.
- **A test that misses on most seeds says little.** Three do: two in `transport/pull` have a symptom that also bounds the figure, and the third is a known issue. They need mending, and no statistics.
- **How far a seed misses,** unless the symptom's pattern bounds it.
- **Safety after a miss.** A world stops at its first breach, so the rest of that seed is not played.
- **A stale baseline.** Whoever mends a test must take its baseline off. Only a known issue says so by itself.
- Baselines are a little high, since a test is rated only once it has missed.

## Every miss has a bound

A review found that half of the rated tests bounded no miss, and that a symptom anywhere in the output passed every other failure of that seed. One would have passed 0 puts of 100.
So a symptom is now a pattern with one figure and its bound, and `luck.Rated` cannot be called without one. Each message of a failed seed must be such a symptom, or match the baseline's `Logs`. That overtakes two points of the list above, and [storms run on](../bugs/a-late-storm-was-not-judged-further.md).

| Option | Verdict |
|---|---|
| Bounds written as ranges of digits in the pattern, with a second pattern for what may never be said | It was there. Few authors used it, and nobody could read it. |
| A call in the test that reports a miss with its figure | It is the plainest, but helpers such as `endsWithin` serve strict tests too, and `tools/rate` must count failures at old commits. |
| **A figure in the message, and a list of logs (kept)** | Go's test output does not tell a log from a failure, hence the list. |

Tests that stopped at a limit now wait on, to have a figure. What that showed is in [the bug's page](../bugs/tests-that-had-been-loosened.md).

## Storms

Which storms miss cannot be recorded, so the test of three pinned seeds is gone. `make test` still plays those and the 340, and demands safety of each. Among the 340 it allows seven misses, where 2.3 are expected and eight have a chance of 0.2%.
We first counted the three pinned seeds too, and a short run failed: they had been chosen for missing.
The rate of one in 150 is that of [earlier sweeps](../bugs/storms-that-are-not-traced.md): 3 of 520 at b3578a1a. It was not measured again at 51aabf68, whose own 340 seeds all pass. `driftwood-sim storm` still fails at any miss, for tracing.

## Marks

`mark.Hit` is a comparison with nil outside tests. A test's need belongs to its goroutine, on which its world runs, so parallel tests do not meet each other's needs. A field in each node would have been purer, but had to be passed through every package. A build tag would have left marks unchecked in a plain `go test`.
A mark shows that a test reaches a branch. That the test fails without the branch must still be seen by hand.
