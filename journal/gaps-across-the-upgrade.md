# False 404s that came through the upgrade from data format 3

Found by an independent check of the gaps.

**How they showed.** Three of nine labs took puts behind a cut, died, and were written off under 7103b56. After the upgrade those blobs still got 404.
And under 7103b56 one of three keepers took puts alone. Its disk was restored at the upgrade, and they got 404, with no gap.

**Causes.** A history of format 3 was read as having no gap. And one heir among three leaves none because a write takes two, which was not so then.

**Fix.** A list says whether it is of format 3 or before (`Config.Legacy`). One heir among three leaves a restart gap in such a list.
A node that has one marks the gap of a write-off if the history was started afresh, or if its orders name a quorum's worth of machines there that it no longer waits for.

**Cost.** One flag, under the same rise of the link and the format. The lists that those orders retired are forgotten, so the count can err both ways.
Several small write-offs, or that of one campus among spread keepers, now end 404s for ever at the upgrade, though they hid nothing.
And where the network has grown since, a true gap can be missed, which is among the known issues. To mark every old write-off would close that, but end 404s wherever one dead machine was ever written off.

**Tests.** `TestAWriteOffFromBeforeTheUpgradeLeavesItsGap` in `internal/sim/storm`, and `TestOneHeirAmongThreeLeavesAGapOnlyInALegacyConfiguration` in `internal/storage/quorum`. Both fail without the fix.

**What that fix broke (open).** A further independent check found that it also leaves a gap for ever after a write-off that hid nothing: one machine of four, two of five, or a campus of three. The contract allows none there.
Measuring the order against the list as it may have been would spare the first two, but would miss a lost recorder that has since been replaced, and that is a false 404. A 503 is the lesser harm, so the fix stays.
`TestAHarmlessWriteOffFromBeforeTheUpgradeLeavesNoGap` is marked as expected to fail.
