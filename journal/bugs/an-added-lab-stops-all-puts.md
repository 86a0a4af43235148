# An added lab stopped all puts

**Found by** an independent test of repair, on real processes.

**How it showed.** Four labs that were 75% full took 10 puts of 10. Once an empty fifth had joined they took none, in two runs of two. Two laptops that woke beside three labs did the same, and so did a drain of one lab of six at 73%.

**Cause.** It came with [the reserve for third copies](fourth-copies-keep-third-ones-out.md), which was 5% among four keepers and 29% among five. Laptops counted too. So the old stores turned full because a machine with room had joined.

**Fix.** A store keeps no more than the blobs that it lacks would take, and 5%. Here the old stores lack none. Five labs that a drain has left 88% full still refuse puts, since two crashes would find no room.

**Test.** `TestAnAddedLabStopsNoPuts`.
