# A rollback to a longer log was not witnessed

Found by an independent sweep of storms, on seed 3000553, where every keeper was rolled back five times, to images from two lives.

**How it showed.** The labs are restored from too old an image, which nobody can tell. A laptop puts blobs. Then a newer image is restored. The laptop is in reach and has the labs' stamps, and its blobs got 404.

**Cause.** A stamp proved a rollback only if it came from further on in the log. Two lives that go on from one image have logs of unrelated lengths, and the newer image's was the longer.

**Fix.** A stamp also says when its run began, by that machine's clock, and the log keeps that of its own last run. A stamp of a run that began later is proof too.
Each run counts as later than the one before on its disk, so a wrong clock can only miss a proof, and never invent one. A run that learns nothing still writes nothing.

A first form compared those times only within one generation. An independent check then got 404s with a newer image of disks that had once found themselves old.
They now count across generations (`TestARollbackToALaterGenerationIsWitnessedToo`, which failed on 4 seeds of 4 before).

The other option was a list of its runs on each disk. That needs no clock, but a lone witness could not tell from a rumour whether it should call.

**The judge was wrong as well,** in two ways.

- In the storm itself the blob was lost in the first rollback, behind a cut, and had been denied since. The judge called that rollback witnessed because a guest was in reach at a restart 20 s later.
  The contract asks for a witness when the old disk starts. A later start now counts only if the earlier ones were cut short, before five seconds or before the keeper spoke as an heir.
- It never saw who had answered a get, since it read the stamps of a question in an older form. So it took a recorder for silent that had answered.

**Cost.** Five bytes in each stamp and rumour of a machine that has restarted, so up to ten in a storage message. One more record in the log for each run. Older stamps and logs are read as they are.

**Tests.** `TestARollbackToALongerLogIsWitnessedToo` failed on 4 seeds of 4 without the fix, and passes on 8 of 8 (simulated).
`TestALaterRestartMakesNoRollbackWitnessed` and `TestTheJudgeSeesWhoAnswersAGet` fail with the old judge.
