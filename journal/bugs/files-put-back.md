# A file that was being put back into the store was deleted

**How it showed.** The suspicion was that a running node does not notice files that are put back. It does, within 20 s. But if it looked while one was half written, it deleted that as corrupt,
and an `mv` from another volume would then have deleted the last copy. It also counted such files though nobody had synced them. Found by reading, in an independent check of the disks, and then reproduced by the test.

**Cause.** The audit hashed every file that it did not know, whatever its length.

**Fix.** A file that is shorter than its name says is left alone. One that is whole is synced before it counts.

**Cost.** A short file that nobody finishes stays until the next start, and a drain reports it as unreadable. No format or message changes.

**Test.** `TestAFileThatIsBeingPutBackIsLeftAloneAndThenSynced`.
