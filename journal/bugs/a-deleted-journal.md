# A journal that was deleted under a running node went unnoticed

**How it showed.** `journal` was removed at six labs in turn. They went on acknowledging puts. After a restart of all, every put and every absent key got 503 for good. Found by an independent check of the operator's tools, on real processes.

**Cause.** The file stays open, and one that has no name still takes writes and syncs.

**Fix.** After each sync, and every two seconds, the node opens the file by its name. If it is gone, or shorter than what was synced, the sync fails and the log is written anew from memory. So is `orders`.
A review found that a file which was replaced by another at least as long went unnoticed. So the check now compares the last 64 bytes that were synced.
An independent check of the fix emptied the file under load, and the next write made it long again. So its length is also checked before each write.

**Cost.** One more `open` and two small reads for each sync, not measured. No format or protocol changes.

**Tests.** `TestNothingIsSyncedToAFileThatWasDeleted`, `TestNothingIsSyncedToAFileThatWasCutShort`, `TestNothingIsSyncedToAFileThatWasSwappedForALongerOne` and `TestJournalsThatAreDeletedUnderAnIdleNodeAreWrittenAgain`.
