# A cut-off campus could not open by name what its lab followed

**How it showed.** One lab followed twelve courses, and its campus was cut off. A student there opened all twelve by key, but four to six by name. Found by an independent test of the commands.

**Cause.** A lab lends only a course's blobs. A student's node learns the claim and the signed record from the keepers of their labels, and a campus need not have any.

**Fix.** A follower keeps the edition's records and the claim on its shelf, with the keepers' countersignatures. A listing that no quorum answers asks the campus's labs for those, and checks them as it does a lone keeper's. So one lab cannot give a title to anybody.
The listing stays incomplete, and the name unconfirmed. The claim is kept only if a quorum has listed no rival, and nothing is named once the follower has seen a withdrawal.

**Cost.** Two or three more listings for each edition at each follower. A listing that lacks its quorum after a second also calls the campus's labs, as [a get does](a-cut-off-campus-missed-its-own-copies.md). Any member of the campus can tell whether a lab follows a title.

**Tests.** `TestACampusThatIsCutOffOpensByNameWhatItsLabMachineFollows`, `TestALabMachineNamesNoCourseThatWasWithdrawn` and `TestACutOffCampusListsNoNoteThatALabHasMadeUp`.
