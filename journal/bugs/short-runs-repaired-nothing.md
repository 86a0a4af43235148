# On one campus, repeated power cuts stopped all repair

**Found by** an independent review, which asked for the case `a-term-of-power-cuts` on one and two campuses.

**How it showed** (simulated). Every twelve seconds the only campus goes dark for three, and one machine is replaced. No copy was ever made, and blobs were down to one after three or four cuts.

**Causes.** A node repaired nothing in its first ten seconds, and no run lasted so long. An absence of under a second was saved as none.
And fourth copies stopped waiting for dead labs only if those were on three campuses.

**Fix.** If the last run ended soon after a partner was missed, the next waits a third as long. Losses need only be on as many campuses as there are.

**Cost.** After a staggered shutdown, machines that come up over three seconds apart can make needless copies. On one campus, three labs that are down together, if they are an eighth of those that run, start fourth copies.

**Tests.** `TestATermOfPowerCutsLeavesTwoCopiesOnFewCampuses` and `TestFourthCopiesDoNotWaitWhileLabsDieOnFewCampuses`.
On real processes, 24 labs lost nothing in 15 cuts on one campus, or on two. That copy of the case takes the number of campuses from `CAMPUSES`, and joins through the dark machines if there are no others.
Under three campuses it demands no puts, since those may wait for a vouch.

## On other seeds

That test still failed on one campus on 6 seeds of 40 (simulated), for two reasons.

- A run's first heartbeats are spread up to its eighth second. So a run of nine could end before it had missed the dead, and the next waited in full. A partner that the view still lacks is now asked by the sixth.
- A holder that had just been given a third copy took the dead holders in its request for long gone, and waited in full in its next run, while the others waited for it. Their true absence now decides that.

On one campus none of 64 seeds fails now. The cost is that of the first fix, in more cases. `TestAPartnerThatTheViewLacksIsMissedBeforeARunOfEightSecondsEnds` and `TestANewHolderOfABlobAtRiskRepairsEarlyInItsNextRun` fail without these.

## On two campuses

There 12 seeds of 99 still left a blob at one copy (simulated). We had guessed at two causes: a holder that left the copy to another, and a fourth copy that came late. Traces of four seeds showed one.

**Cause.** The holders on the campus that kept its power did not learn who had died in the cut. They heard from each lab that came back, but for the one that did not they relied on the keepers' view, or on a heartbeat every 30 seconds. The view often took over nine seconds, and on one seed over twelve.
A holder that had just rebooted knew in five, since it asks all its partners. But it left the copy to the other for four seconds more, and by then that one had lost its power.

**Fix.** When the first lab of a campus is seen to have restarted, and some partner has been lost in the last five minutes, the campus's other labs are asked at once, whatever the limit on upkeep (`doubtFellows`).

**Cost.** While a partner is lately lost, restarts cost a heartbeat to each lab of that campus, once in ten seconds at most. A lab that boots more slowly than its fellows is missed sooner, so a blob that is already a copy short can get a needless one.

**Test.** `TestATermOfPowerCutsLeavesTwoCopiesOnTwoCampusesOnEverySeed` passes on its 128 seeds, which now run side by side.
