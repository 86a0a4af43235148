# Two closing labs stopped all puts (open)

**Found by** an independent test of repair, on real processes.

**How it showed.** Three labs that stay on were 53% full, and took 10 puts of 10. After two others had handed over they were at 81%, and took none of 30, in two runs of two. When three closed, all 30 were taken.

**Cause.** A hand-over's copies may fill [the reserve for third copies](fourth-copies-keep-third-ones-out.md) as soon as two labs close. But puts could use it only once three partners, and a quarter of all, were closed.

**Test.** `TestTheHandOverOfTwoLabsLeavesRoomForPuts`, which is marked.
