# `ok-to-stop --for-good` approved wiping the last sound copy

**Found by** independent tests of the operator's tools, on real processes.

**How it showed.** With three of a blob's four copies rotten or deleted, the command exited 0 for the fourth holder, and the wipe lost the blob. It also exited 0 for four labs whose stores were not mounted, and held all copies of some blobs.

**Cause.** The machines that stay answered from their inventories, and a machine that was to be wiped judged only the files that it could see.

**Fix.** For each of its blobs, the machine has one that stays hash its copy, by the call that a drain uses. For each file that its journal names and its store lacks, it searches for a copy that stays and has just been read.
A full store takes longer than a call, so the machine answers "reading", and goes on when the same question is repeated. A ruling ends the question.

The machine first lists its store, since files that were put back by hand are not yet in its inventory.
An independent test of this fix found that a node which had reopened on a bare mount point knew its dropped disk's copies only in memory. Their blobs were called lost, a sound wipe got no yes, and after a restart a fatal one did. They now go into the new folder's log.

A cache of recent readings was the first idea. It would give a yes to a second question, after the copies had rotted since the first. Dropping each machine's result once it has answered fails too: two machines that end at different times would never both be done.

**Cost** (reckoned, not measured). As many bytes are hashed as the machines hold, at 256 MiB/s for each at most: 17 minutes or more for 260 GB. A machine with a missing file whose blob is lost everywhere gets no yes until that blob is published again, as with `drain`.
A machine that runs an older release still answers without reading. Without `--for-good` nothing is read.

**Tests.** `TestNoDiskMayBeWipedUntilACopyThatStaysHasBeenRead`, `TestAReadingThatOutlastsACallGoesOnAndServesOneRuling`, `TestAStoreThatIsNotMountedMayBeWipedOnlyIfOthersHaveItsBlobs`, `TestNoDiskMayBeWipedWithALastCopyThatWasJustPutThere`, `TestTheCopiesOfADiskThatDroppedOffCountAsAway`.
