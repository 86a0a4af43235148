# A drain waited behind routine upkeep

**How it showed.** Storm 52000582 at 3d2137c4: a keeper among 88 laptops had handed over its last copy after 44 s, and still had a vote 106 s later.

**Cause,** from the leaders' state in a replay. Five lists still had it. A list of laptops drops one member as routine work, since they come and go all day, and it made no difference that this one drains.
Four of the five leaders had not been let to make even their first call. The storm had 20,000 blobs, many broken paths and tight stores, so we take the routine room to have gone to comparing surplus copies and trying full keepers.

**Fix.** While a member says that it drains, its lists change at the priority of those for which 404s wait. Trying a keeper that seems full now asks the account first, unless it is for a third copy.

**Test.** `TestADrainDoesNotWaitBehindRoutineUpkeep` leaves one keeper of 28 no routine room. The drain did not end without the fix.

## Another drain waited for a campus that was not away

`TestADrainEndsDespiteAProposalThatNobodyBelieves` began to fail after an unrelated change, and proved to fail on 12 seeds of 60. Where the leader is itself named in the proposal it believes it, and its followers then refuse the leader.
The deputy must outbid it, and for that counts it as silent. The deputy then first waited the 25 s that a silent campus gets.
It now does not wait for one that it only disbelieves. All 60 seeds pass.

## A leader that never heard of the drain

In storm 52102044 at 5673680b one leader still took its list for routine after 150 s, since none of the draining member's reports had got through. Four nodes were 96 to 157 KB short of routine room.
A member that has tried often now reports at the priority of puts, which has a floor. Replayed with that, the drain ends in 44 s.
**It has no scripted test:** a story with one leader's account kept full passed without the fix too.
