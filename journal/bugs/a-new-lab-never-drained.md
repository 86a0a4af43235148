# A lab that never held a blob could not be drained

**Found** by an independent test of the fixes for disks and drains, on real processes. One blob was lost. A lab that joined later waited for it for ever, in `drain` and in `ok-to-stop --for-good`.

**Cause.** [A node that began empty](a-drain-misses-files-that-went-with-the-journal.md) answers for each blob for whose fourth copy it is next in line. But every node begins empty once.

**Fix.** A node that may store now always writes `credential.mounts`. One that began with neither that file nor a journal is new, and answers only for the records that name it.

**Limits.** A machine that has lost that file and its disk together passes for new, and can miss a fourth copy. One that came back empty still waits for blobs that were lost without it.

**Test.** `TestANewLabIsNotHeldBackByBlobsThatWereLostBeforeItCame`.
