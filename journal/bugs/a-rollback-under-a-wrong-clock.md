# A clock that was set back hid a rollback

Found by reading the fix for [a rollback to a longer log](a-rollback-to-a-longer-log.md), which says that a wrong clock can miss a proof.

**How it showed.** The labs are restored from too old an image, and their clocks are an hour behind, as a restored virtual machine's may be. A laptop puts blobs. Then a newer image is restored.
The laptop is in reach, and its blobs got 404, on 3 seeds of 3 (simulated).

**Cause.** The lost life had the shorter log, and by its clock it was also the earlier. So it looked like one of the newer image's own past runs: the witness did not call, and its stamp would have proved nothing.

**Fix.** A disk remembers when its last 64 runs began. A stamp that is dated among those, and is none of them, is of a life that the disk never had. That needs no right clock, and cannot accuse a plain restart.
A witness notes by its own clock when each stamp came. It calls if it heard an earlier run after the disk's last had begun, or if that is dated in its future. A wrong clock there only costs a call.

**Cost.** Up to 320 bytes more in the log for each run, and four for each stamp in the file `stamps`. Both older forms are read as they are. No message has changed.
A rollback that nobody witnessed can now be proved up to 64 starts later, if the lost life had a restart in it. The labs then lose their votes as after any late proof.

**A clock that was once ahead,** found by an independent check. Each later life was dated one second after the last, so both that went on from one image got the same date.
The step is now drawn from 1,024, so one disk in as many still misses it (`TestARollbackIsWitnessedThoughTheClocksWereOnceAhead`).

**A disk that had been found old** forgot those dates, so a life that was dated before that was still missed. By its stamp such a life looks like one that the earlier rollback lost, for which the disk has already given up its votes.

| Attempt | Outcome (simulated) |
|---|---|
| Keep the dates, and take every unknown life for proof | No false 404, whatever the clocks say. But with right clocks, a late witness of the earlier rollback proves it again. All six labs of `TestALateWitnessOfARollbackThatWasFoundMakesNoDiskOld` lost their votes after a plain power cut, on 3 seeds of 3, and puts were refused on two. That could recur for each run that was lost. |
| **Keep the dates, and ask the witness when it heard that life** | Chosen. A request has a bit for each stamp that came over 30 s after the disk's present generation began. Such a stamp is proof if its life is unknown. |

The disk also notes the lost life that proved it old. So a member that lies, or whose clock is ahead, can use only a life that was truly lost, and only once (`TestAWitnessesClockProvesOnlyALostLifeAndOnlyOnce`).
That is the cost, with one more call. The bits were unused, and the log's record keeps its form. `TestARollbackToALaterGenerationIsWitnessedThoughTheClocksWereSetBack` was the expected failure, and passes.

**What is left.** If the witness's clock was set back too, every disk, stamp and clock reads as it would for a late witness of the earlier rollback. Only the first attempt can then avoid the 404, and it stops puts where no clock was ever wrong.
`TestARollbackToALaterGenerationIsWitnessedThoughEveryClockWasSetBack` is the expected failure. Such a witness does not call either, unless it is greeted.
A life that is dated before the last 64 is missed as well, since the disk cannot tell it from one of its own. So is one from before an older program found the disk old. [A third attempt failed too](the-bounds-of-a-witness.md#every-clock-was-set-back).

**Test.** `TestARollbackIsWitnessedThoughTheLabsClocksWereSetBack`.

**Since then.** The witnesses were deleted in 37967f77, for [the rule for reboots](../decisions/heirs-need-a-vouch.md).
