# A repeated get never said "lost"

**How it showed** (measured). `TestACorrectionFromAnEmptyDiskOutlivesTheReturnOfWrittenOffMachines` failed once on a busy machine: a publisher was refused for two minutes, though all holders of its last record were written off.
It failed every time once the new keepers had eight seconds to learn of that record.

**Cause.** Only a quorum read can show a loss. A get that follows a failed one ends early if no holder answers, and a read for silent holders comes from a budget that calls to the dead never refill. So only the first get said "lost".
We first suspected the keepers' lists of missed labs.

**Fix.** Where every holder that the record names is given up, a get makes one read, as it does where they deny having the blob.

**Cost.** Each get of such a blob asks all of its keepers.

**Test.** `TestABlobWhoseHoldersAreWrittenOffIsLostHoweverOftenItIsAskedFor`, which needs both halves of the fix.
