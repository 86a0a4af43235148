# Quick power cuts needed a vouch

**Found by** the last run of the independent cases, on real processes. It is a regression: in the case `a-term-of-power-cuts`, 83ccac27 and 67a7643f take the puts with no vouch.

**How it shows.** Three campuses have eight labs each. Every twelve seconds one goes dark for three, and loses a machine. From the tenth cut on, no put of 32 is taken until a vouch, and that repeats every ten cuts.
The case allows those vouches. But in one run of two, on a machine that was overloaded, a quarter of the puts were still refused a minute after the fourth, and it failed. Every get was served, and no blob had under three copies at any look.

**Cause.** Not bisected. Since [changes of keepers wait for room](upkeep-went-whatever-the-debt.md) under the limit on upkeep, the lists do not keep up with the cuts. We had recorded the vouch as that fix's cost, from the simulator.
We had not run this case again. The refusals after the vouch are not traced, and may be [the 32 lists in doubt](three-limits-of-a-history.md).

**No fix was tried at first,** since the protocols were frozen for the release. The choice is between these puts and the 5 KB/s: simulated, such cuts took 11,036 B/s before, and 6,314 after. As neither keeps the limit, the lists should probably go first again.

**Fix.** [Votes never wait for the ceiling](../decisions/votes-before-the-ceiling.md), and a leader waits one second for the rest of a campus, where three were in vain whenever a machine had died. On real processes every put is then taken through 40 cuts, with no vouch.
The refusals after a vouch are most likely those of [a list that lost its quorum while it waited](a-replaced-fleet-refused-puts.md). We did not replay that run.

**Tests.** `TestQuickPowerCutsOfOneCampusAtATimeNeedNoVouch` and `TestVotesComeBackAfterAPowerCutThoughUpkeepHasNoRoom` fail without it.
