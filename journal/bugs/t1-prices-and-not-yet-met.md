# T1: a trial that measured nothing

**How it showed.** In the tests' small fleet, `prices` gave the cost of a get whose holders are cut off "of 0 gets", and `notYetMet` passed over that. Found by an independent review of 7103b56.

**Cause.** With five campuses, both sides of the usual split have a copy of every blob.

**Fix.** In so small a fleet one campus is cut off, and its nodes ask. That some gets were made is a verdict of its own, which nothing excuses.
On four seeds there were 20 to 50 such gets, at 16 datagrams each (simulated).
It passed over the gets in the calm of `busy-hosts`, which were in time in six runs of six. It no longer does.
On some seeds all of that campus's laptops are drafted, and nobody asked. Its keepers then do.

**`notYetMet` is gone.** It set no bound on how far a listed verdict might miss. A verdict now carries its figure, and each trial has one expected failure for each quantity that it misses,
with a bound for each phase (`shortfalls_test.go`, `known.Bounded`). The test fails if a figure passes its bound, if a phase without one fails, or if a miss that showed on every seed no longer does.
The work beside the calm's and the 20 rounds are named as missed targets. The other targets of speed are met in this fleet, and stay plain checks.

A bound is the worst of four to twelve seeds, plus about a fifth, or more where the seeds differ widely. One was too tight, and was raised: behind busy uplinks the loss of a fifth took 17,519 and 23,925 B/s on later seeds, where eight had stayed under 13,800. So a smaller regression can pass. Tighter bounds would fail by the seed,
which every change of protocol deals anew. Where all of a trial's bounds on upkeep are under twice the limit, it passes on some seeds already, so the test cannot tell when that miss has gone for good. To measure a trial again: `driftwood-sim trial NAME --nodes 70 --always-on 50 --blobs 50 --seed N`.

**Two of the first bounds were wrong, and were raised.** In `busy-uplinks` it is the upkeep as a fifth is lost: from 16,500 to 29,000 B/s, after 17,519 and 23,925 were seen.
In `busy-hosts` it is the gets that miss in the same phase: from 28% to 40%, after 36% was seen. On seeds 1 to 14 the old bound also fails the code that it was set for, so it held only by its seed.

| Simulated, seeds 1 to 14 | Gets missed, mean | Worst | Seeds over 28% |
|---|---|---|---|
| a62d44f, where nothing bounded it | 17.0% | 29% | 2 |
| 1a38cdd | 13.6% | 33% | 1 |
| 09dd4b9 | 13.7% | 33% | 1 |
| 85343ed | 13.8% | 36% | 1 |
