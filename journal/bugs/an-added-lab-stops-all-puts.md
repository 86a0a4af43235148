# An added lab stops all puts (open)

**Found by** an independent test of repair, on real processes.

**How it showed.** Four labs that were 75% full took 10 puts of 10. Once an empty fifth had joined they took none, in two runs of two. Two laptops that woke beside three labs did the same, and so did a drain of one lab of six at 73%.

**Cause.** It came with [the reserve for third copies](fourth-copies-keep-third-ones-out.md), which is 5% among four keepers and 29% among five. Laptops count too. So the old stores turn full because a machine with room has joined.

**Not fixed.** No fix has been tried. Five equal labs need a fifth of their room or more after two crashes, so a smaller reserve would trade these 503s for a risk of loss.
A store would have to reserve by the blobs that it lacks, and here the old stores lack none.

**Test.** `TestAnAddedLabStopsNoPuts`, which is marked.
