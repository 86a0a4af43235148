# A pause dropped a course from the catalogue

**How it showed.** A lecturer published a second course from a new laptop, while the holders of her list of courses were paused for 100 seconds. The first course left the catalogue and `course list` for good.
Found by an independent test of the commands.

**Cause.** After four failures of any kind the list counted as lost, and a new version replaced it. Two machines that announced at once also replaced each other's.

**Fix.** A list is passed over only if it is proved lost. A machine lists the versions again after announcing, and if another has appeared, merges them and announces again.

**Cost.** A course stays `catalogue_pending` for as long as its publisher's list is out of reach. Each announcement takes one more listing. Not measured.

**Tests.** `TestADrawerIsGivenUpOnlyIfItIsLost` and `TestTwoMachinesThatAnnounceAtOnceDropNoCourse` in `internal/course/catalogue`.
