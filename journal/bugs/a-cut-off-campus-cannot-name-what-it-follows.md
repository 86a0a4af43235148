# A cut-off campus cannot open by name what its lab follows (open)

**How it showed.** One lab followed twelve courses, and its campus was cut off. A student there opened all twelve by key, but four to six by name. Found by an independent test of the commands.

**Cause.** A lab lends only a course's blobs. A student's node learns the claim and the signed record from the keepers of their labels, and a campus need not have any.

**No fix was tried.** To ask the campus's labs for their records takes a new call. A signed record is enough for a full name.
For a bare title the lab must also keep the keepers' countersignatures of the claim, which listings now drop. Otherwise one lab could give a title to anybody, and a reader remembers a title's owner for good.

**Test.** `TestACampusThatIsCutOffOpensByNameWhatItsLabMachineFollows` in `cmd/driftwood`, marked as a known issue.
