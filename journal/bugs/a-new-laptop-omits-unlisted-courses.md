# A new laptop's `course list` omitted unlisted courses

**How it shows.** It says that nothing has been published, and `"complete": true`. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** A lecturer's machines share their list through the catalogue, which every member can read. So a course that was never listed is kept out of it.

**What failed.** The command first said what it might lack, which is no fix.

**Fix.** Those courses are filed in a second drawer, under `catalogue/sealed/ID`, encrypted with a key that is derived from the credential. Both drawers are a `cabinet`, with one rule for versions and for two machines that file at once. One label for both was ruled out: 83ccac27 would take the note for malformed, and drop the lecturer's other courses from the catalogue.

A course that is shared with a member, who has neither opened nor published it, is not that member's own, and the manual says when it shows.

**Cost.** One more note and two listings for each change by a publisher who has such a course, and one more listing for `course list`. Others can see that the drawer exists, and its size. Each publisher announces once more after the upgrade.

**Test.** `TestANewLaptopListsACourseThatWasNeverInTheCatalogue`, which failed before. `TestAPublisherHasItsCoursesOnANewMachineAndAnOldDiskUndoesNothing` had demanded the omission, as its proof that the network does not know the name. The first test now reads the notes as a stranger instead.
