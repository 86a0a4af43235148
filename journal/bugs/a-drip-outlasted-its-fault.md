# A drip outlasted its fault

**How it showed.** Storm 52203068 at 6ebd4dac broke "nothing lost" (simulated): a blob had one copy for 61 s, though keepers had room. Nothing was in fact lost.

**Cause.** Its last holder was also a home that the storm made drip, for three seconds at most. Two keepers began to fetch the blob just then.
The simulator fixed a piece's arrival as it was sent, and this one was all of 200 KB, so it took 100 s from a source that had long been honest again. A real transfer goes datagram by datagram.

**Fix.** A simulated source that stops dripping sends the rest at its link's speed. One that goes on is as slow as before. Neither the judge nor any node's code changed.

**Test.** `TestALastCopyIsRepairedOnceItsHolderHasStoppedDripping`.
