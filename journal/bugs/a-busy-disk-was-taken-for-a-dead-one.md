# A busy disk is taken for a dead one, and the fleet collapses (open)

Found by an independent test: six keepers of 270,000 copies of 2 MB, each on its own ext4, on a modelled disk of 10 ms a seek and 150 MB/s.

**How it showed.** At six uncached gets a second for each keeper, two thirds were late. At eight, none succeeded, keepers logged "its disk cannot be read", and the fleet stayed so when the load fell.

**Cause.** Nothing knows that a disk has one arm. [The decision](../decisions/a-disk-is-a-resource.md) has the measurements.

**Test.** `TestSpinningDisksServeThePeakAndOutlastAFlood` in `internal/sim/storm`.
