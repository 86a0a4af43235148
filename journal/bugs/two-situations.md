# The two situations in which a 404 can still be false

**How it shows.** An acknowledged blob gets 404. Found by an independent review of 7103b56; these are what [the gaps](w1-write-off-404.md) leave.

**Two live sides.** A write-off of keepers beyond a cut, or clones of running keepers, let one side go on without a quorum and take a put.
The other side sees what it would if two machines or one campus had died, where it must say 404. The first sees what it would after a true loss
or a power cut, where it must take puts. To remove this, a partition that has lost its quorum would have to refuse puts for ever.

**Old disks that nobody witnessed,** on two campuses at once, or on one and then vouched for. Every disk and message is as after a power cut.
To remove this, every restart of two campuses would leave a gap. Labs close every night, so somebody would have to vouch every morning for
disks that they cannot know about. That would only move the wrong answer.

**Fix.** None is possible, so there is no cost. Both are among the README's known issues.

**Tests.** `known_stories_test.go` in `internal/sim/storm` has one for each, marked as expected to fail: `TestAPutAfterAWriteOffIsNotDeniedBeyondTheCut` and `TestOldDisksOnSeveralCampusesThatNobodyWitnessedDenyNothing`. Storms count each on a line of its own.

**Since then.** The marked tests went in 658b150f, with [the rule for reboots](../decisions/heirs-need-a-vouch.md). What remains is N3 and N4 of [the promises](../../docs/promises.md#what-cannot-be-promised).
