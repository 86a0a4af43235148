# A blob passes for lost while a laptop that is off has it (open)

**Found** by reading the audit, and then shown on simulated keepers. It was not run on real processes.

**Cause.** The audit waits for the holders that a key's record names, and for lab machines that are down. A laptop with a further copy is neither. Only the other holders knew of it, and that went with their disks.

**Two fixes were worked out, and neither was built.** Naming laptops first in a record would pass the test, but holders soon forget a laptop that is off, and would then take it out again. Where all keepers are laptops it would also cost a second record for each put.
Waiting for every laptop that has left the keepers would mean that nothing is ever lost, since most have only resigned, and an audit cannot call them all. A fix needs a lasting list of holders that went off with a copy.

**Test.** `TestABlobIsNotLostWhileALaptopThatItsRecordOmitsIsOff`, marked.
