# A blob passed for lost while a laptop that was off had it

**Found** by reading the audit, and then shown on simulated keepers. It was not run on real processes.

**Cause.** The audit waited for the holders that a key's record names, and for lab machines that are down. A laptop with a further copy is neither. Only the other holders knew of it, and that went with their disks.

**Fix.** A laptop tells its eight successors among the keepers that it has copies, every hour, and later that it has none. They keep that word with those of the labs. While it is off, nothing near it is called lost, until it is written off or 66 hours have passed. It never counts as a lab that is down.

We rejected naming laptops first in a record, since holders soon forget one that is off, and waiting for every laptop that has left the keepers, since most have only resigned.

**Cost.** Eight small calls an hour for a laptop with copies, counted as a client's. Where laptops store and keep leaving for good, blobs stay "out of reach" and are seldom "lost".

**Limits.** A laptop that is off for longer is given up, and so is the earliest once a keeper has words on 256 machines.

**Test.** `TestABlobIsNotLostWhileALaptopThatItsRecordOmitsIsOff`.
