# Tests of large bodies starved each other under the race detector

Found by CI, at 146db3c. Six tests of `internal/node` failed, most after two minutes of `this node's disk hangs`. The package failed alone too, and each test passed alone.

**Cause.** The process spent its time in page faults: ten million, and 226 s in the kernel. Three things added up.

- A file of the disk in memory was one slice, and was copied again and again as it grew. That was 82% of all that those tests allocated.
- The race detector unmaps its shadow of every large buffer, and faults it in again.
- The simulations ran beside them, and used every processor.

The nodes then saw disks that took seconds for a write, and refused the puts, as they should.

`TestAPutPassesOverACampusWhoseDisksAllHang` also had a race of its own. It hung a campus while one keeper of 18 had a vote, so the list in force was an early one, and chance decided how much of it was on that campus.

**Fix.** Files in memory lie in pages. `make test` has the detector clear its shadow in place, and runs the tests on the real clock before the simulations. No test's limits, sizes or seeds changed.
That one test now waits for the votes before it hangs the campus, and asserts what it did. The time that a package of simulations may take under the detector went from 20 minutes to 40, since one took 14 on a slow host.

**Tests.** `TestPagesHoldWhatOneSliceWould` checks the pages. On ten shared cores the package went from 378 s and two failures to 130 s and none (measured once each).
With its first fix taken out of `put.ranked`, the test of the campus passes, both with the old set-up and with the new. So it now shows only that the put is taken, and not why.
`TestAPutPassesOverACampusWhoseStoresAllHang`, on the simulated clock, has keepers that hang and go on answering. It fails with that fix taken out.

**Cost.** The program is unchanged. CI takes about three minutes more.
