# A restored lab was drained without its store's disk

**Found by** an independent test of the operator's tools, on real processes. 83ccac27 has it too.

**How it showed.** A lab's `store/` was not mounted, and its journal was old or lost. `drain` and `ok-to-stop --for-good` let it go, and `authority lost` called blobs lost, though that disk had their last copies.

**Cause.** All went by the copies that the journal lists. Only a missing *data* disk counted as unknown, and four places each had their own test for that.

**Fix.** One rule, `isHidden`: a disk of the node's is missing or covered, so any blob may have a copy there. The drain and `--for-good` wait, and no blob near that node is called lost.

**Wrong guess.** Mending the node's own answers was not enough, since `lost` goes by a leader's audit. A holder's statement now has a flag for it.

**Cost.** A lab whose store's disk is gone for good no longer drains until the operator has mounted another, or deleted the file that `status` names.

**Tests.** `TestAMissingVolumeMayHoldWhatNoJournalLists`, which failed before, and a case of `TestABlobIsLostOnlyIfNoDiskCanBringItBack`.
