# Two closing labs stopped all puts

**Found by** an independent test of repair, on real processes.

**How it showed.** Three labs that stay on were 53% full, and took 10 puts of 10. After two others had handed over they were at 81%, and took none of 30, in two runs of two. When three closed, all 30 were taken.

**Cause.** A hand-over's copies may fill [the reserve for third copies](fourth-copies-keep-third-ones-out.md) as soon as two labs close. But puts could use it only once three partners, and a quarter of all, were closed.

**Fix.** Puts may also use it while two partners are away that left at their closing time and are not yet due back. Two are the fewest that leave a blob under three copies awake. Two crashes by day do not count.

**Cost.** The open bug that the night's puts can use up the reserve now also reaches fleets in which only a few labs close.

**A lead, by reading.** In the morning a store deletes surplus copies only down to 80%. Among five keepers that is [still too full for puts](an-added-lab-stops-all-puts.md).

**Test.** `TestTheHandOverOfTwoLabsLeavesRoomForPuts` fails without the fix.
