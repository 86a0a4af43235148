# T2, T3: a judge that was wrong, and too kind

**How it showed.** Storms 4387 and 4448 failed through the judge's own fault. No storm caught a node that heeded no witness. And the judge still
excused false 404s that gaps now prevent, and let any gap pass after any order. Found by an independent review of 7103b56.

**Cause.** It took clones for a quorum of the old list. What a machine had heard of survived the loss of its disk. A guest was never a witness.
The last gets were often made at a holder. No fault rolled back every keeper and left other machines to tell.

**Fix.** The excuses are replaced by [the two situations](two-situations.md), in storms and in the model of `internal/storage/quorum`.
Two live sides need a write that had no quorum, and not just an order and a cut. Nothing is counted apart. Each get that ends in a gap is judged
(`internal/sim/whole/gap.go`). Hearsay goes with the disk, guests are witnesses, and the last gets are made where the blob is not.
There are two more faults: every keeper is rolled back, and the operator vouches rashly. So every seed tells a new story.

The model lets one keeper of three write, as data format 3 did, only off the campus that is rolled back. The program takes two of three.

**Still open.** Trials judge neither late answers nor neglected repair. The two kinds of needless gap that [storms miss](../docs/storms.md#what-is-excused) are left to stories.

**Tests.** `denial_test.go` hands the judge each 404 that once had an excuse, and gaps that nothing explains. `internal/sim/planted` has three more bugs
for storms to catch: no witness is heeded, no restart leaves a gap, and every restart does. 4448 has no test of its own.

**Cost.** None in the program.
