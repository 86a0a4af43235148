# Freeing deleted the files of live editions

**Found by** an independent test of whatever deletes or refuses a copy, on real processes, and by a review of the design. The storms missed it, since their judge counted a destroyed copy as still tagged.

**How it showed.** Once `free-after` had been given, ff820281 lost files that an edition had:

- after a blob's holders were restored from backups, even with a write-off that was well in time;
- after three holders lost their disks while the fourth had missed a tag;
- after an undo or a revocation was given beyond a cut;
- with no fault, when a retirement was older than the wait by the calendar, so that repair spared its blobs while a revert was still allowed.

**Cause.** The design. A holder deleted once no other holder objected. A history in which nobody wanted the blob again, and one in which the three disks that knew are gone, leave the same survivors. More waiting adds nothing.

**Fix.** All freeing is stopped. `freeing.IsOff` has every wait count as `never`, also one that is on the disks with retirements under way. So no node deletes a dead copy or holds back its repair.
`free-after` refuses a wait and says why. `never` still works, for machines that have yet to be upgraded. That ends the loss, and is not the cure.
The rule itself was then deleted: its rounds, consent, guards for restores, late tags, doubts and the calendar. An earlier program that asks for consent gets no answer, and so frees no blob of which an upgraded node has a copy.
No node marks a record as freed any more, which ends the case in which old holders marked a blob that had been put again (`TestHoldersThatMissedALaterPutDoNotMarkItsBlobAsFreed`).

**Cost.** Space does not come back, and retired editions stay charged. That is a known issue. The tests that need freeing are marked, and run up to that point.

**Tests.** `TestWhateverWaitIsSignedARetiredCourseIsKeptAndRepaired` (simulated) and `TestAWaitIsRefusedAndSignsNothing`.

## An upgraded node hid a running deletion

An independent test upgraded a lecturer's laptop before the operator had given `free-after never`. `course retire` said that the files keep their space, the old labs deleted them, and the revert failed.
The stop had made every wait read as none. A node now also tells the wait that is signed, and `retire`, `health`, `usage` and the page say that labs which are not upgraded obey it. Test: `TestWhileAnOldWaitIsSignedNobodyIsToldThatRetiredFilesStay`.

While freeing is off, some checks lie beyond the symptom of their marked tests, and do not run. Among them are the page's "Retire the course", and what commands say of a blob that ff820281 has freed.
