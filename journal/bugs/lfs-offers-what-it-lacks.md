# Git LFS offered objects that nobody had pushed

**How it showed.** Commits had reached the remote without their objects. `git lfs prune --verify-remote` said "verified with remote", and deleted the only copies. Found by an independent check of the clients.

**Cause.** The batch call offered every download without a look. To git-lfs that offer is the server's word that it has the object.

**Fix.** An object is offered only if its blob has a holder or can be got, or if a hint for it leads to a manifest with its sum. Otherwise it gets 404, 410 or 503. If all of a batch are in doubt, it gets 429, and git-lfs asks again.

**Left open at first.** A false hint passes, since to prove every object of a batch would read a whole clone twice, in silence. And an upload asks even for objects that are stored, so a clone that lacks some cannot push:
only a put of the bytes proves three sound copies. The first is [fixed since](#the-two-that-were-left). So is [the second](#a-clone-that-lacks-objects).

**Cost.** A look-up for each object before its download. One that stays in doubt for eight seconds, among others that do not, fails that pull, where git-lfs used to try it eight times more. No format or protocol changes.

**Tests.** `TestOnlyWhatIsStoredIsOffered` in `internal/gateway/lfs`. `TestObjectsRoundTrip` demanded the false offer, and now demands the offer after the upload.

A second independent check found one more way, which is open in part: prune trusts the copies that a refused upload has left. A pull must get an object's last copy, and its batch looks the same.
`TestPruneIsNotOfferedTheOneCopyOfARefusedUpload` shows it.

**A bug in the fix.** A second independent check found that `git lfs pull` now failed on a slow link, and in any passing doubt: the look-up downloaded small objects, and one that was late was refused for good.
The keepers are now asked, which moves no bytes. An object in doubt gets the whole batch a 429, five times, and only then an error of its own. `TestOnlyWhatIsStoredIsOffered` demands that.

## The two that were left

**A false hint** is no longer believed: the batch has every large object hashed before it offers it. Its answer begins with a space every two seconds, so git-lfs does not hang up.
That replaces the guess at a `Retry-After` ([long proofs](lfs-long-proofs.md)). `TestAFalseHintIsNotOffered` shows it.

**A refused upload.** The network cannot tell its copy from the last one of a sound object: repair records both. To demand three copies of every object would fail each pull that follows a crash.
But the node that refused the upload knows, and it is the one that prune asks. It notes each upload in `editions/uploads/` before it begins, and strikes it out on the acknowledgement.
An object that is still noted is offered only with three copies. `TestWhatARefusedUploadLeftIsOfferedOnlyWithThreeCopies` shows it. A prune through another node is still open.

The count of an object's doubts also starts afresh once it has been found. `TestEachDoubtOfAnObjectHoldsUpItsBatch` shows that. An independent check of the fix had read that in the code.

**Cost,** reckoned. No object of a batch arrives before all its large ones are hashed, and those that the cache cannot hold together cross the network twice. A prune reads each large object once. An upload syncs one more folder.

**Two bugs in that fix,** which a third independent check found. A pull failed if the link dropped for a minute during its proofs, or had only 2 Mbit/s. The batch now tries for four (`TestABatchRidesOutALinkThatDropsDuringItsProofs`).
And a second push that was refused hid an acknowledged object until it had three copies again. A node now remembers the last 10,000 that it has acknowledged, until it restarts.
For others that is a cost: they get 503 at that node's `/lfs` until repair has made the third copy.

**A stranger's hint** with three copies made a refused upload count as safe. An independent check had read that in the code. A blob that has copies now needs three itself, and otherwise every hint does.
`TestAStrangersHintMakesNoRefusedUploadSafe` shows it. It costs a look-up for each hint, and only for uploads that were refused.

**A count that failed** passed for no copies, so the hints then spoke for a blob that might have one, and a listing that was cut short passed for all of them. An independent check had read that in the code. Either is now a 503.
`TestAFileIsNotCalledSafeWhileItsCopiesCannotBeCounted` shows it. The cost, reckoned: a large object whose last upload through that node was refused is not offered there while its keepers are out of reach.

## A clone that lacks objects

A push's batch now looks for each object, for five seconds at most. Three copies are not enough to skip one, since a refused upload can leave them unrecorded. So the node reads the object from the network, checks its sum, and puts it as it would the client's bytes.
Only once that is acknowledged does it leave the request out. After any failure or doubt it asks, as before.

**Cost,** reckoned. A look-up for each new object, and a download of each one that is pushed again.

**Tests.** `TestAnObjectThatIsStoredIsNotAskedFor` failed without the fix. `TestAnObjectIsAskedForUnlessItsPutIsAcknowledged` guards the other side.

**On a slow link that still failed.** An independent test of the clients pushed such a clone at 4 Mbit/s, and git called large objects missing. The node read each only once, and took a passing 503 for a reason to ask the client. The first mend tried again as a pull does, 16 times. A second test showed that a client which had all the bytes then waited over 400 s for an object with a part out of reach, where it had taken 20.
Now each such object that is not proved lost is tried once more, alone on the link, and the first that fails again ends that. `TestAPushTriesAStoredObjectTwiceAndThenAsksForIt` has both demands.
The tester also measured the download: a second push of 144 MB took 134 s at 5 Mbit/s, where 83ccac27 took 3 s.
