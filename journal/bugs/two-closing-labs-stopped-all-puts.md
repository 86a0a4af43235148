# Two closing labs stopped all puts

**Found by** an independent test of repair, on real processes.

**How it showed.** Three labs that stay on were 53% full, and took 10 puts of 10. After two others had handed over they were at 81%, and took none of 30, in two runs of two. When three closed, all 30 were taken.

**Cause.** A hand-over's copies may fill [the reserve for third copies](fourth-copies-keep-third-ones-out.md) as soon as two labs close. But puts could use it only once three partners, and a quarter of all, were closed.

**Fix.** Puts may also use it while two partners are away that left at their closing time and are not yet due back. Two are the fewest that leave a blob under three copies awake. Two crashes by day do not count.

**Since replaced.** That let the night's puts use up the reserve. [The reserve is now measured](fourth-copies-keep-third-ones-out.md), and stands at night too, unless only three keepers stay on.

**Test.** `TestTheHandOverOfTwoLabsLeavesRoomForPuts` fails without the fix.
