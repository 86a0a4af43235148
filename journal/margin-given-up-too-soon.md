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

**What stays open.** An independent check found that puts stay refused when the campus that went first returns while the second is still off, though two of three are then on
(`TestPutsAreTakenWhenTheCampusThatClosedFirstOpensFirst`). A list that had simply kept all three would refuse them too: one campus is away, and the other has restarted and may be on old disks.
If those who were away could stand in as the second campus, every restart would have to wait for them, or leave the gap again. The fix stays, since this ends by itself when the campus returns, and the gap never did.

The same check found that the last laptop to go home then stopped the puts of a campus of labs. So a list names nobody as away unless two of its campuses each have a lab machine, or three laptops (`TestNoPutOfTheLabsHangsOnALaptop`).
Such a list can get the gap as before, which the judge allows and `TestKeepersThatOnlyLaptopsMadeSpreadGetNoGap` shows.

**The judge.** Storms now fail a restart's gap that only such a list explains. The judge works out for itself who was down when the list was made. `TestTheJudgeFailsAGapAmongSpreadKeepersThatAllReturned` shows it.

**Tests.** In `internal/sim/storm`: `TestSpreadKeepersGetNoGapHoweverLongACampusIsAway`, `TestLabsThatCloseCampusByCampusOpenWithNoGap` and `TestSpreadKeepersGetNoGapFromBurstsOfRestarts`, which fail without the fix.
`TestAWriteOffEndsTheWaitForCampusesThatAreAway` and `TestACampusThatHasDrainedIsNotWaitedFor` show the ways out. The model's random walks make such lists too.

**A price that is not traced.** An independent check let 18 of 27 labs die, six whole campuses of nine, three machines every 9 s. From the fifteenth on, absent keys got 503 that asks for a write-off, in three runs of three.
a62d44f went on giving 404. Puts went on, and the contract promises no 404 there. That this fix is the cause is a guess.

**Still open.** The rule that no put may hang on a campus's last laptop forgets all who are away, lab machines too. So one laptop that stays on at a closed campus brings the gap back, and the storms' judge excuses that.
Found by an independent check of that rule. `TestOneLaptopGivesThreeCampusesOfLabsNoGap` shows it. To keep naming the away where the list already names some has not been tried.
