# A staggered power-off cost a list its full margin

Found by an independent check of puts and gets under faults, on real processes.

**How it showed.** Three campuses of eight were shut down one machine after another within 20 s, and all but two came back. Absent keys got 503 until a write-off and a vouch. A margin of 3 should bear that with no operator.

**Cause.** Leaders followed the wave down to lists with a smaller margin, or none. They waited only before a margin of 0, and not even then once they were in doubt. In those lists one campus's heirs and the two dead were a quorum.

**Fix.** A list with a full margin waits 25 s before it takes any smaller one for want of silent keepers, in doubt or not, unless puts are refused.

**Cost.** After a true loss that lowers the margin, the list follows up to 25 s later. A wave that lasts over half a minute still counts as a loss, and then a restart.

**Test.** `TestAFullMarginOutlastsAStaggeredPowerOffAndTwoDeaths` in `internal/sim/storm` fails without the fix.
