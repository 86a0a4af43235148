# A blob passes for lost while a laptop that is off has it (open)

**Found** by reading the audit, and then shown on simulated keepers. It was not run on real processes.

**Cause.** The audit waits for the holders that a key's record names, and for lab machines that are down. A laptop with a further copy is neither. Only the other holders knew of it, and that went with their disks.

**A fix** would record such copies, since waiting for every laptop would mean that nothing is ever lost. That changes the protocol, and was not tried.

**Test.** `TestABlobIsNotLostWhileALaptopThatItsRecordOmitsIsOff`, marked.
