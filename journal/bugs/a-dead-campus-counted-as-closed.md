# A dead campus without copies counted as closed

**How it showed** (measured, by an independent test of the operator's tools). A new campus of two labs with `open-hours` lost power at midday, and `health` said that all was well.

**Cause.** Only partners hear a lab's hours, and a lab without copies has none. The other keepers guess that a nightly lab is closed if its whole campus is off.

**Fix.** Such a lab tells its next closure to the eight keepers after it, which also note when it leaves their view. They judge it by the same rule as partners do. That is eight small calls an hour for each empty lab with hours.

**Test.** `TestACampusWithoutCopiesIsClosedOnlyInTheHoursThatItWasTold`. The case on real processes passes.
