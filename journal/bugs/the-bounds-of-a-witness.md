# Where a witness's proof runs out

A witness's table, a disk's list of its lives and the room for calls all have bounds. Beyond each a restore goes unnoticed, and if it took in disks on two campuses, blobs that were put since can get 404.
All were found by reading or by independent checks. All figures are simulated.

## A witness forgets

It holds [twelve stamps](w3-a-witness-in-reach.md) of each keeper, and those of the last 1,024 to 2,048 keepers that it spoke with. Six labs whose second disk was restored after twelve more denied their blobs on 3 seeds of 3.

| Attempt | Outcome |
|---|---|
| A witness that drops a stamp keeps a mark of how far it went, without a seal. A restarted disk that is behind such a mark takes itself for old. | Built. No false 404 on those 3 seeds. But any reader can make such a mark up. One that did so after a plain power cut took the votes of all six labs, and 0 of 20 puts were taken 90 s later, on 3 seeds of 3. Not kept. |
| Hold more. | Not built. It moves the number, and a greeting has room for no more. |
| The keeper's present disk signs, with its credential, that it has replaced another. | Not built. It needs a new message, and a date for each disk's first run. It would trust the clocks, and let a reader make a sound disk old that comes back after one start on an empty one. |

Each disk has a secret of its own, so no stamp stands in for another's, and a bounded table must drop one that may be needed. Any fix must therefore believe a witness without proof, or change what seals a stamp.
`TestAWitnessKeepsTheStampOfASecondDiskThroughElevenMore` and `TestAWitnessKeepsAStampThroughThoseOfTwoThousandOtherKeepers` are expected to fail.

## Every clock was set back

A disk that has once been found old cannot tell a life that it lost then from [one that only seems as early](a-rollback-under-a-wrong-clock.md). Two attempts are told there. A third used no clock.

The disk noted how long its log was when it was found old. A life that was lost then went on from that point, so an unknown life with a shorter log is proof.
That passed `TestARollbackToALaterGenerationIsWitnessedThoughEveryClockWasSetBack` and `TestALateWitnessOfARollbackThatWasFoundMakesNoDiskOld`, on 4 seeds each. With 200 more puts in the lost life, blobs were denied again on 4 seeds of 4.
So it mends the test and not the bug, and it changes the journal's record. It was not kept.

No rule that reads only the stamp can do better. Take any stamp of the missed life. The same image could have made it before the earlier rollback, with the same date and length, and then have run once more and been restored.
The disk would be found old by that last run's stamp, and would never hear of the one before. To take the stamp for proof there stops puts after a plain power cut, and to ignore it here gives the 404.
A fix would have witnesses keep every run that a later one has superseded, which has no bound either.

## A disk forgets

It remembers 64 lives. A lost life that is dated before them all proves nothing, which takes a clock that was far behind (`TestALostLifeIsProvedThoughItIsDatedBeforeAllThatTheDiskRemembers`).
Nor does one that had a restart in it, after a [crash loop](a-second-start-hid-a-rollback.md) of over 64 runs that each wrote to the log (`TestALostLifeWithARestartInItIsProvedAfterACrashLoop`).
In both the stamp reads like one of the disk's own forgotten runs. Both tests are expected to fail, and no fix was built. These were thought through:

- A longer list only moves the number, and 5c20fcf reads no more than 64.
- To forget the second run of a loop in place of the first would mend the latter. But 5c20fcf would then take its own forgotten runs for proof, and a crash loop is just when an operator changes programs.
- To begin no new lives in a long loop would hide a second start of an image that was taken during it.

Two lives of a disk whose clock was once ahead also get the same date once in 1,024. That has no test, since the disks of a whole quorum would have to draw so at once.

## Calls by lot

A witness that has no room for rumours [calls keepers by lot](w12-a-lone-witness.md). Nine labs of 48 took a guest's puts behind a cut, and were restored before it healed. With room for rumours the guest was heard, and without it blobs were denied on 3 seeds of 3
(`TestAWitnessWithRoomForRumoursFindsTheFewThatWereRestored`, and `TestAWitnessThatCallsByLotFindsTheFewThatWereRestored`, which is expected to fail).

No further fix was built. A witness without the news cannot know whom to call, and to call 2,048 keepers within their 14 s would take some 100 KB/s (reckoned), of every witness, on every morning that the labs start together.

**Since then.** The witnesses and their tests were deleted in 37967f77, since [the rule for reboots](../decisions/heirs-need-a-vouch.md) needs no proof of a restore. The stories `TestOldDisks…` took their place.
