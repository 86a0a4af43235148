# A machine was drained while its store was not mounted

**How it showed.** The holders of a blob had their stores taken away. `drain` on one of them said that it could go, with what might be the last copy on its volume. Found by reading, in an independent check of the disks, and then reproduced by the test.

**Cause.** A volume that is not mounted looks like an emptied folder, so the copies counted as lost, and nothing was left to hand over.

**Fix.** The store remembers which files have gone unasked, and at a start the log tells which should have been there. A drain looks for each of those blobs,
and waits until three other machines have hashed it, or it proves to be taken down. Meanwhile it reports the trouble `vanished`.

**Cost.** A search for each such blob, four at a time, and only in a drain. After a restart that includes copies which were given up since the log was last rewritten.
A blob that is lost everywhere keeps the drain from ending, and the message says that the machine can then go. No format or message changes.

**Limits.** A start guessed by their number whether missing files had been given up. [That has been replaced](a-few-files-were-forgotten.md). A whole data folder that is not mounted at the start is a new machine's.

**Test.** `TestADrainWaitsForFilesWhoseVolumeIsAway`.

**Another route.** An independent check of the operator's tools had the volumes drop off under running nodes, and then put enough for the log to be rewritten. After a restart, `drain` said that the machine could go, with 20 last copies on its volume.
Only the files that were missing at a start were kept through a rewrite. Now a copy that is lost while the node runs is logged as missing at once, and stays so until it is stored again. That costs 34 bytes of the log for each, in a record that older programs read too.
`TestAFileThatWentWhileTheNodeRanIsStillMissedAfterARewriteAndARestart` shows it.

The same check then started a node without its volume, let its store fill beyond what it had, and restarted it before any rewrite. The missing files were now a minority, and were forgotten.
So those that are missing at a start are logged at once too. `TestFilesThatWereMissingAtAStartAreStillMissedOnceTheStoreHasFilledAgain` shows it.
