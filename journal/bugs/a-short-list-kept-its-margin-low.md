# A short list kept its margin low

**Found by** an independent check on real processes: among three campuses of six or eight labs, some keepers gave a margin of 2 where it is 3. Figures here are simulated.

**Cause.** `status` was right. It gives the least margin of the agreed configurations, and those lagged. The founder hands over as soon as a dozen or so keepers have come, and so few have a margin of 2.
The second change waited for room under the ceiling on upkeep, which the start had used up, for up to 36 s in all. After a cut of 45 s the two larger campuses had dropped the third, and took it back only 25 s after the heal, for the same reason.
Meanwhile those machines had no vote, and the fleet bore less than its operator would think.

**Fix.** A configuration that is shorter than its preference list [does not wait for room](../decisions/votes-before-the-ceiling.md). The margin is there 13 s after a start at worst, and 5 s after a heal.

**Tests.** `TestASmallFleetHasItsMarginSoonAfterItsStart` and `TestACampusHasItsVotesSoonAfterACutThoughUpkeepHasNoRoom` fail without it.
