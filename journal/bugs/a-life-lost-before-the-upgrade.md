# A life that was lost before the upgrade was missed at a second start

Found by reading the fix for [a second start](a-second-start-hid-a-rollback.md), and then shown on real processes.

**How it showed.** The labs are restored from an image that 7103b56 wrote, and what that program wrote later is lost. Their first run is cut short before the witness calls, but has written more than was lost.
At the second start the witness calls, and its stamp proves nothing. With six labs and three short runs, 264 of 346 gets of a blob of the lost life got 404 at 9c462fe (measured, one run).

**Cause.** The disk noted where the older program's life had ended, but took no stamp from beyond that end for proof. That was in case the operator went back to a program that dates no runs, which would go on with the same life.

**Fix.** That exception is gone, and the end of such a life counts like any other. An end that 5c20fcf has marked as open counts too. No message or record has changed.
The same run then gave no 404. The same upgrade without a restore made no disk old: the blob was served, and an absent key got 404 (measured, one run each).

**Cost.** The exception served only commits that take data format 4 and date no runs, since 7103b56 and v0.2.0 refuse the folder. None was released, and the manual already said not to go back to one.
An operator who does so after a first run of a few seconds, and upgrades again, has those disks taken for old. If that is all the labs, puts stop until a write-off.
Such a run's stamps and the lost life's read the same, so one of the two must be misjudged, and a false 404 is the worse.

**Tests.** `TestALifeThatWasLostUnderAnOlderProgramIsProvedAtASecondStart` fails without the fix. `TestGoingBackToAnOlderProgramMakesNoDiskOld` is unchanged, and is now expected to fail.

An independent check confirmed the conflict on real processes, and found no supported upgrade that makes a disk old. It pointed out that a new data format would make those commits refuse the folder. That has not been tried.
