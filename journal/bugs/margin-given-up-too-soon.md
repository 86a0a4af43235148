# Spread keepers that all returned were left in a gap

Found by an independent check of puts and gets under faults, again by one of the gaps, and again by a check of the promises (`margin-2-crashes`, seeds 2 and 102).

**How it showed.** Of four labs on three campuses, a lone one was down for 20 s while the campus of two restarted. All returned, and absent keys got 503 until a vouch. So they did after campuses had closed one after another,
and after half a minute of overlapping restarts among twelve labs, none of which was down for over four seconds.

**Cause.** The keepers in reach agreed on a list that was not spread. One campus's heirs were a quorum of that, and it could have taken puts, so its gap was a true one.
Two earlier fixes made the list wait, 10 s and then 25 s. That covers no night, and a leader in doubt, as all are after a restart, did not wait at all.

**Fix.** A list that is not spread only for want of silent or restarting keepers names those as *away* (`Config.Away`, `reconfig/away.go`), and its quorums must then be on two campuses.
So no one campus can have recorded a key, and its restart hides nothing. Those who are away have no vote and are not waited for, so the list still bears two deaths, which the old one would not if it simply stayed.
They are carried from list to list, on disk, until they answer or are written off, and `status` lists them as missing. One that has drained or resigned is not away.

**Cost.** Puts. With one campus of three away, the loss of a second stops them, where the last used to go on alone. So does one campus's restart while a keeper is dead. Either lasts until the machines return, or a write-off, which then leaves no gap.
A campus that is gone for good should be written off, to end that. Both cannot be had: a campus that may take puts alone may be restored alone, and that looks just like its restart.
Such a list takes ten bytes more for each keeper that is away, wherever its members are spelt out.

**The judge.** Storms fail a restart's gap that only such a list explains. The judge works out for itself who was down when the list was made. `TestTheJudgeFailsAGapAmongSpreadKeepersThatAllReturned` shows it.

**Tests.** In `internal/sim/storm`: `TestSpreadKeepersGetNoGapHoweverLongACampusIsAway`, `TestLabsThatCloseCampusByCampusOpenWithNoGap` and `TestSpreadKeepersGetNoGapFromBurstsOfRestarts`, which fail without the fix.
`TestAWriteOffEndsTheWaitForCampusesThatAreAway` and `TestACampusThatHasDrainedIsNotWaitedFor` show the ways out. The model's random walks make such lists too.

## A laptop as the second campus

Found by two independent checks of that fix.

**How it showed.** First, the last laptop to go home stopped the puts of a campus of labs. So a list whose second campus was only a laptop or two named nobody as away.
Then one laptop that stayed on at a closed campus gave three campuses of labs the gap again, and the storms' judge had the same exception.

**Cause.** The list forgot the labs along with the laptops. To go on naming them is no cure: every quorum would need that laptop, even with all the labs back.

**Fix.** The lab machines that are away become *standbys* (`Config.Standbys`). A quorum still needs its usual number of members, but a standby may supply the second campus of one that opens a new list.
The one test for a quorum covers them, so a read or a retirement waits for them exactly when they could have been part of one. Any run of a standby counts for opening, and only as an heir for reading, so a copy of its disk hides nothing.
A list that laptops keep spread remembers the labs too, unless it is full: in a large network that would add to every report at night.
The judge's exception now counts the lab machines among all the keepers, and no longer covers a list on one campus. A keeper that is revoked is no longer counted as away.

**Cost.** Once the laptop has left too, the last campus refuses puts until a lab returns, as it would have with no laptop. If it restarts, 404s wait for the standbys, where there was a gap. A keeper that is away takes 14 bytes, not 10.

**Tests.** `TestOneLaptopGivesThreeCampusesOfLabsNoGap`, `TestLaptopsThatGoHomeAfterTheLabsLeaveNoGap`, `TestTheJudgeFailsAGapThatOneLaptopBrings` and `TestACampusThatIsRevokedIsNotWaitedFor` fail without the fix.
`TestLabsThatOpenAgainWaitForNoLaptop` and `TestACampusThatWentOnWithStandbysAndIsRestoredDeniesNothing` guard its two edges. The model has standbys in two searches and 2,000 walks, which find a false 404 if readers ignore them.

An independent check of the standbys found three more ways round them, of which two ended in a false 404 once a campus was restored behind a cut.

| How it showed | Fix | Test, which fails without it |
|---|---|---|
| The last laptop resigned, and its vote opened a list on one campus, which could take puts alone. | No such list is proposed while another campus's labs are silent. The laptop's drain waits for them, or their write-off. | `TestALaptopThatResignsLeavesNoCampusAlone` |
| The laptop was revoked, so the list was retired without it. It then opened another with the restored campus. | A list with standbys waits for a revoked member until it is written off. | `TestAConfigurationWithStandbysWaitsForARevokedMember` |
| A laptop that came on at night took the closed labs for laptops, and named no standbys. | A list says which of its members are lab machines. At first a leader guessed: see below. | `TestALaptopThatComesOnAtNightForgetsNoLabs` |

**What the last of those broke.** Found by an independent check of upkeep. With three campuses of laptops and no lab, one campus goes home, new laptops come on at another, and the second goes home too.
A new leader takes the first campus's laptops for labs and makes them standbys, so no list of the last campus alone is made. On real processes 12 to 30% of puts were refused, where 146db3c took all.
The cause was a guess: a leader took any member that it had never seen for a lab. To guess so only with some lab machine in view left the wait wherever the last campus had labs.
It also had laptops that restarted while all labs were closed forget those, so that one campus went on alone. An independent check of puts and gets under faults found that, with its gap and its false 404s.
So the guess is gone. Whoever proposes a list marks its lab machines (`Config.Labs`), and later leaders read that. It costs a byte wherever a list of labs is spelt out, and up to four if it has laptops too (reckoned).
In a list of data format 3 every member that is out of view counts as a lab. One from an earlier program of format 4 marks none until it is replaced, and such programs cannot read a list that has marks.
`TestANewLaptopBesideLabsWaitsForNoLaptopsThatWentHome` and `TestLaptopsThatRestartWhileAllLabsAreClosedForgetNoLabs` fail without the fix, and `TestALaptopThatComesOnAtNightForgetsNoLabs` if the marks are ignored. `TestANewLaptopWaitsForNoLaptopsThatWentHome` has no lab at all.

**What that cost (open).** Found by an independent check of the marks, on real processes. Laptops that are off during the upgrade from format 3 are taken for labs, so the last campus of laptops refuses puts (40 of 40) where it took them before.
The old list does not say what they are. To take them for laptops would let a campus go on alone beside labs that were closed during the upgrade, and its restore could then give false 404s, which is worse.
`TestLaptopsThatMissedTheUpgradeAreNotWaitedFor` is expected to fail.

## Laptops that come and go at night

Found by the same check. The labs close, many laptops come on and go home, and the last campus takes puts alone. After its restart absent keys lie in a gap, though all have returned.
A restore of that campus behind a cut gave false 404s, in one run. It was so before the marks too.

| Cause | Fix | Test |
|---|---|---|
| A list names at most 24 as away, and dropped those that left first, which are the labs. | Laptops are dropped first. | `TestManyLaptopsThatComeAndGoAtNightForgetNoLabs` |
| Visitors of the largest campus raise the quorum, so that members and away together are not spread, and the list named nobody. | It then names the labs alone, if the members are spread with those. | `TestLaptopsThatComeAndGoOnOneCampusAtNightForgetNoLabs` |

**Cost.** On such a night the last campus refuses puts, as on any other. No message or format changes.

Three more ways to forget the labs have [a page of their own](a-night-left-one-campus-alone.md).

## A closed campus that was switched on only to be drained

Found by an independent check of the operator's commands. Its drain ended before it was a member again, so it stayed away for good, and later the closing of a second campus stopped puts.
A drain now lasts until no list names the machine as away, and its report has the leader make such a list. `TestAClosedCampusThatIsDrainedAtOnceIsNotWaitedFor` fails without that.

## Puts that waited for machines which nobody named

Found by simulated nights of closings and restores. With a campus away, two machines of another were emptied and its third restarted. Puts waited for a write-off of the two, but no read was in doubt, and a leader named emptied members only in a doubt.
So the write-off left them out. It now names them where puts wait, too. `TestAWriteOffNamesEmptiedKeepersForWhichOnlyPutsWait` fails without that.

## What stays open, and why

Take campuses A, B and C. C closes, and the list becomes A and B.

**A cannot take puts alone.** Run 1: B closes, A restarts, and all return. Run 2: B closes, A takes a put alone, is restored from an image of just before, and all return. Every disk and message is then the same.
Run 1 must have no gap, since spread keepers have all returned, and run 2 must have no 404. So A must refuse that put, as any one campus of spread keepers does.
Where B and C are only laptops the choice goes the other way, since laptops need not return: `TestNoPutOfTheLabsHangsOnALaptop` and `TestKeepersThatOnlyLaptopsMadeSpreadGetNoGap` are those two runs, and no rule passes both.

**A and C could, at a price.** Puts stay refused if C returns while B is off (`TestPutsAreTakenWhenTheCampusThatClosedFirstOpensFirst`). If C has restarted, a list that had kept all three would refuse them too.
If it was only cut off, such a list would take them. Making every lab that is away a standby was tried, and passes that test (simulated). But a side that may take puts must be heard before a 404:

| While C is away | As it is | With C as standbys |
|---|---|---|
| B is off, and C returns | puts wait for B | puts go on, unless A has restarted too |
| A restarts | 404s go on | 404s wait for C. If it is dead, they need a write-off and a vouch |
| B and C are lost in turn, and written off | no gap | a gap for ever, and `TestAWriteOffEndsTheWaitForCampusesThatAreAway` fails |

Neither gives a wrong answer. The first column's cost ends when B returns or is written off, and the second's may never end. So standbys are used only where the choice is between them and a gap.

**Both are regressions, and the old bug was worse.** 7103b56 took the puts of the one story and gave the 404s of the other, because it let a last campus go on alone and took its restart on trust.
So the restore of that one campus made acknowledged blobs 404, with no sign of trouble ([one campus restored](w11-one-campus-restored.md)). What is left gives only 503s, which end with a campus's return, a write-off or a vouch.
