# A staggered power-off cost a list its full margin

Found by an independent check of puts and gets under faults, on real processes.

**How it showed.** Three campuses of eight were shut down one machine after another within 20 s, and all but two came back. Absent keys got 503 until a write-off and a vouch. A margin of 3 should bear that with no operator.

**Cause.** Leaders followed the wave down to lists with a smaller margin, or none. They waited only before a margin of 0, and not even then once they were in doubt. In those lists one campus's heirs and the two dead were a quorum.

**Fix.** A list with a full margin waits 25 s before it takes any smaller one for want of silent keepers, in doubt or not, unless puts are refused.

**Cost.** After a true loss that lowers the margin, the list follows up to 25 s later. A wave that lasts over half a minute still counts as a loss, and then a restart.

**Test.** `TestAFullMarginOutlastsAStaggeredPowerOffAndTwoDeaths` in `internal/sim/storm` fails without the fix.

## Labs that died a few at a time lost their 404s

Found by an independent check of the witnesses, on real processes.

**How it showed.** Of 27 labs on nine campuses, 18 died, three every 9 s. From the fifteenth on, absent keys got 503 until a write-off. a62d44f had gone on giving 404.

**Cause.** The wait above. Fifteen members have a margin of 2 however they are spread, so the list of 18 waited 25 s, and meanwhile the dead became a quorum of it.

**Fix.** The wait ends once the losses have paused for 3 s, if the list can still be retired and the rest have all the margin that their number allows. Without the pause, 8 of 12 shutdowns of four campuses of five needed an operator.
The wait also ended when any of a leader's partitions refused puts, which let the others follow a shutdown down to six members. Only those that would change count now.

| Simulated | Before | After |
|---|---|---|
| Three deaths every 12 s keep the 404s | 0 of 4 | 6 of 6 |
| Every 10 or 11 s | not run | 10 of 12 |
| Every 9 s | 0 of 4, and 0 of 4 with no wait at all | 0 of 6 |
| Shutdowns within 28 s and two deaths need no operator (three layouts, in order or not) | 33 of 36 | 72 of 72 |

At 9 s the deaths come as fast as a list can follow. On real processes a62d44f itself kept its 404s in one of two more runs, as did a build with no wait, and this one lost them in its one run. Nothing promises them there.

**Cost.** A shutdown that pauses for over three seconds, with under 17 machines left, counts as a loss and then a restart.

**Tests.** `TestLabsThatDieAFewAtATimeKeepTheir404s` and `TestAFullMarginOutlastsAPowerOffInAnyOrder` fail without the fix.

It stayed open at 9 s, on 4 of 4 seeds (simulated), until a configuration that has lost three members [ceased to wait for room or for a still list](../decisions/votes-before-the-ceiling.md).
`TestLabsThatDieThreeEveryNineSecondsKeepTheir404s` then passed on 20 seeds of 20. That was not run on real processes.

## An attempt at nine seconds, which was undone

Two waits of 3 s hold the list up, and a view needs about five seconds to notice a death. In 2543d714, once half a quorum was gone and under 24 keepers were left, the leader asked them all, and went on at once if all answered.

| Simulated: runs in which every absent key gets 404 | Three deaths every 9 s | Every 11 s | Shutdowns within 28 s and two deaths |
|---|---|---|---|
| 7103b56 | 1 of 6 | 6 of 6 | not run |
| As it is | 0 of 6 | 3 of 6 | not run |
| Without one wait or the other | 0 of 6 each | not run | 12 of 12 with the pause kept |
| Without both | 6 of 6 | 6 of 6 | 4 of 12 |
| 2543d714 | 6 of 6 | 6 of 6 | 12 of 12 |

An independent check of it switched 20 labs off room by room, 7 or 8 s apart, on real processes. The list gave up its full margin, and with two dead the 404s did not come back: 4 runs of 4, where 3 of 3 held without it.
Those 404s are promised, and those after the death of 18 labs of 27 are not, so the change was undone. Until the rest go or stay, the two events look the same. Rooms that are 10 s apart lose the margin either way.
`TestAFullMarginOutlastsAPowerOffRoomByRoomAndTwoDeaths` fails with 2543d714.
