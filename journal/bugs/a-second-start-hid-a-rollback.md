# A second start hid a rollback from its witness

Found by an independent check of the core.

**How it showed.** Six labs were restored, ran for two to four seconds, and were killed. The laptop that had put a blob in their lost life was in reach of their second start, and the blob got 404.

**Cause.** A keeper writes to its log while it waits for its witnesses, since puts go on in a new list. Its next run compared stamps with where that had left the log, which was further on, and of a later life, than the witness's.
So the witness did not call, and its stamp would have proved nothing.

**Fix.** The disk [remembers its lives](a-rollback-under-a-wrong-clock.md), and now also how long each left the log, until some later run has waited for its witnesses to the end.
The rumour of a restart names the earliest such point. A stamp is proof if it is from beyond the end of its own life, or of a life that the disk never had. So the stamps of the short runs prove nothing.

The other option was to give out no new stamps during the wait. A put that was taken in that time would then have had no witness.

**Cost.** One more record in the log for each run that writes. After a run that was cut short, those who spoke with it call the next once, in vain (by reading). No message has changed.

**Two bugs in the fix,** found by an independent check.

- A short first run after the upgrade noted the end of a life that the older program then went on with, if the operator went back. At the next upgrade every disk was taken for old, and puts stopped.
  For a while no end was noted for a run of that program (`TestGoingBackToAnOlderProgramMakesNoDiskOld`). That hid a rollback, and [was undone](a-life-lost-before-the-upgrade.md).
- A crash loop of over 64 starts pushed the life before it out. That one now stays (`TestACrashLoopTakesNoProofFromAWitness`). A lost life with a restart in it is [still missed](the-bounds-of-a-witness.md#a-disk-forgets) after such a loop.

**An image from before the upgrade,** found by reading. With no end noted for its life, the rumour of a second start named the short run's, and a witness of the lost life saw no reason to call.
That life was given an open end, which the rumour named but which proved nothing (`TestASecondStartOfAnOlderProgramsImageDrawsItsWitnesses`).
A first form named no true length. An independent check then got 404s at the first start, since a witness of the older program did not call (`TestAnOlderProgramsImageDrawsTheWitnessesOfThatProgram`). A lost life under the older program itself could still be missed at a second start, [until that end was closed](a-life-lost-before-the-upgrade.md).
The other ends of zero hide nothing, by reading: they follow a run that has waited for its witnesses, or a disk that is nobody's heir.

**Tests.** `TestARunThatIsCutShortTakesNoProofFromAWitness`, and `TestRunsThatAreCutShortMakeNoDiskOld` for the other side.
