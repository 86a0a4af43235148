# A busy disk was taken for a dead one, and the fleet collapsed

Found by an independent test: six keepers of 270,000 copies of 2 MB, each on its own ext4, on a modelled disk of 10 ms a seek and 150 MB/s.

**How it showed.** At six uncached gets a second for each keeper, two thirds were late. At eight, none succeeded, keepers logged "its disk cannot be read", and the fleet stayed so when the load fell.

**Cause.** Nothing knew that a disk has one arm. Reads that overlapped cost a seek for every read-ahead, readers answered a slow disk by having three more read the same blob, and a disk whose oldest read was ten seconds old counted as dead.

**Fix.** One queue for each disk, and offers that tell of its wait. [The decision](../decisions/a-disk-is-a-resource.md) has the measurements.

**Tests.** `TestSpinningDisksServeThePeakAndOutlastAFlood` in `internal/sim/storm` served no get without the fix. `TestOnlyADiskThatFinishesNothingIsDead` fails without its part.
