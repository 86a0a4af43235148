# What a refused put left can count as lost (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it shows.** Only one keeper has room, so puts are refused, but leave a copy there. Once that machine is wiped, `health` fails and `authority lost` lists those blobs. None was acknowledged.

**Cause.** Repair gives every copy a record, since a holder cannot tell a refused put from one whose record has been lost. The audit counts records.

**Why it stays.** Two fixes were weighed, and neither was built. To pass over records that name under three holders would hide real losses, since repair writes the same for an acknowledged blob. For a holder not to record a put that never ended fails at its next restart, or as soon as a second holder has a copy.
A sound fix is a mark on the record and in the holder's log, which changes both formats.

**Test.** `TestWhatARefusedPutLeftIsNeverCountedAsLost`, marked.
