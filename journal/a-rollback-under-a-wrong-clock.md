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

**What is left.** A disk that is found old forgets those dates, and begins anew. Else every other witness of the same rollback would prove it again at a later start, on all labs at once, and stop their puts.
So a life that is dated before that, or before the 64, is still missed. To tell those apart a disk would have to list the runs that it has lost, which it cannot know.
`TestARollbackToALaterGenerationIsWitnessedThoughTheClocksWereSetBack` is the expected failure. A witness that is never greeted, and whose clock was set back with the labs', does not call.

**Test.** `TestARollbackIsWitnessedThoughTheLabsClocksWereSetBack`.
