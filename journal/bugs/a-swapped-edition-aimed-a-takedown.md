# A publisher could aim a takedown at another's lecture

**How it showed.** The operator looked at `spam/bad.bin`, and took it down by that path. In between, its publisher had posted an edition in which that path was one part of another's lecture, which was then erased for good.
Found by an independent check of the clients.

**Cause.** A name leads to the newest edition, and its publisher chooses when that changes.

**Fix.** By name, a path is taken down only if no edition of the course has another file there. A publisher cannot withdraw an edition, so that is the file which the operator saw.
Otherwise the command refuses, and gives `KEY/PATH`, which cannot change.

**Cost.** It reads a folder or a few for each edition. A file that was honestly revised, and any file of a course with 32 editions or more, must be named by `KEY/PATH` or by its sum.

**Test.** `TestAPathThatHasNamedAnotherFileIsNotTakenDownByName` in `cmd/driftwood`.

**A bug in the fix.** An edition whose root was not found was passed over. A second independent check made that root a sum, and buried its hint. Such an edition now refuses the name. `TestAnEditionThatIsNoLongerFoundMayHaveBeenSeen` shows it.
