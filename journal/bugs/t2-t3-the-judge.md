# T2, T3: a judge that was wrong, and too kind

**How it showed.** Storms 4387 and 4448 failed through the judge's own fault. No storm caught a node that heeded no witness. And the judge still
excused false 404s that gaps now prevent, and let any gap pass after any order. Found by an independent review of 7103b56.

**Cause.** It took clones for a quorum of the old list. What a machine had heard of survived the loss of its disk. A guest was never a witness.
The last gets were often made at a holder. No fault rolled back every keeper and left other machines to tell.

**Fix.** The excuses are replaced by [the two situations](two-situations.md), in storms and in the model of `internal/storage/quorum`.
Two live sides need a write that had no quorum, and not just an order and a cut. Nothing is counted apart. Each get that ends in a gap is judged
(`internal/sim/whole/gap.go`). Hearsay goes with the disk, guests are witnesses, and the last gets are made where the blob is not.
There are two more faults: every keeper is rolled back, and the operator vouches rashly. So every seed tells a new story.

Trials count late answers, and judge neglected repair up to 300 machines. Only overloaded fleets answer late, which is a known issue.

**It made some tests weaker,** as an independent check found. They are strict again:

- The model let one keeper of three write unless a voter was on the campus that is rolled back, which was neither release's rule. It now takes two of three,
  and searches a second time by the rule of data format 3, rollbacks included.
  An emptied disk that inherits leaves a gap there, so the search for that mistake empties two disks of four.
- It excused any 404 behind a change that a write-off had confirmed. Now one of those written off must live on, or have handed off to a rival,
  and nobody who answered may know of the change. `TestAChangeThatAWriteOffConfirmedExcusesNothingByItself` is back.
- No gap was judged beside a rogue, or above 1,000 machines. The first is now judged in full, and the second needs at least a write-off or a restart.
- A planted bug counted as caught on any mention of the promise. It takes the simulator's verdict again.

**Still open.** Above 1,000 machines a gap is not traced to the key's own lists. The two kinds of needless gap that [storms miss](../../docs/testing.md#what-is-excused) are left to stories.

**Tests.** `denial_test.go` hands the judge each 404 that once had an excuse, and gaps that nothing explains. `internal/sim/planted` has three more bugs
for storms to catch: no witness is heeded, no restart leaves a gap, and every restart does. 4448 has no test of its own.

**Cost.** None in the program.
