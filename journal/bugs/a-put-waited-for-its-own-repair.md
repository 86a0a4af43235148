# A put that was tried again waited for a repair

**How it showed.** In one run of all the tests on a crowded machine, a put of 9 MiB among three nodes was refused for two minutes: "only 2 of 3 copies could be stored: 1 too slow". It did not show again in 40 runs. Found by the project's own tests.

**Cause,** by reading. A refused put leaves two copies, and the publisher, which has one, begins a repair. Its next try was then joined to that transfer, since both came from one sender.
A repair yields to other traffic, and may crawl. That this caused the failed run is not proved.

**Fix.** A put shares no transfer with a repair.

**Cost.** Such a blob may be sent twice.

**Test.** `TestAPutThatIsTriedAgainWaitsForNoRepairOfItsOwn` in `internal/storage`.
