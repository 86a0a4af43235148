# A doubt kept a proposal from being outbid

All figures are simulated. Those of the first storm are from 80059352.

**How it showed.** Storm 53000238 broke "puts and 404s work again". After cuts and the power cuts of two campuses, 75 s into the calm, one leader had 16,035 partitions in doubt and another had 696. Every machine was running.

**Cause.** Three rules wait for each other.

1. Configuration 10 has 13 members. Six have handed off, and six have rebooted, so that only their heirs have. It waits for the last, a laptop that is no longer a keeper.
2. The laptop answers, and has handed off. But it also tells of proposal 11, of 24 laptops, which was made behind a cut and never opened. The keepers could not retire that one and no witness knows it, so the leader refuses the whole report (`reconfig/belief.go`), and counts the laptop as silent.
3. A refused configuration is meant to be outbid: a newer one opens, the floor passes it, and the teller drops it. Configuration 14 is open. But the floor stays at 10 for as long as configuration 10 is active.

**Harm.** Here there was next to none. The six heirs are a quorum, so the partitions lie in a gap after reboots whether or not the laptop is believed.
Of 60 absent keys all got the gap's error, with the `vouch` command, and 20 of 20 puts were taken. What is wrong is the leaders' count of partitions in doubt, and that they list a running laptop as missing.
The judge gives no vouch while a doubt is unexplained, and so it stopped there.

**What ends it.** Not time: it was the same after ten more minutes. A vouch retires configuration 10 without the laptop, and puts and 404s worked everywhere 2.8 s after it.

**What was not seen.** By reasoning, the same can happen where a list waits for such a laptop and for dead machines, which are a quorum only together. No vouch would help there, and a write-off would name the laptop too, and leave a gap. No storm has shown that.

**Fix.** Taking the hand-off without the proposal is unsafe: the laptop may have helped to open it, and its hand-off is how the others learn of that.
So if the oldest list waits for the teller, and one outbid proposal is all that stands in the way, the node calls that proposal's members. It believes it once enough of them have answered to retire it without the teller.
That costs up to 24 lookups and calls, and draws on the teller's quota of rumours.

**Test.** `TestALeaderStopsWaitingForALaptopThatTellsOfAProposalFromBehindACut` is a script. Five of a list of twelve reboot while its one laptop is cut off, and the laptop is given a proposal of nine running laptops that nobody else has heard of.
It failed on 16 seeds of 16. The same story without the proposal passed on all 16, and is a test too. With a throwaway change by which `weigh` takes such a proposal unasked, it passed on 4 of 4. That confirms the cause, but is no fix, since a rogue could then name machines that do not exist.

## A storm that only looked the same

Storm 55000352 ends with the same complaint at ac540078 and 83ccac27, and we had guessed at the same cause. A trace at 83ccac27 shows another: its doubting leader refused no report.
Eight members of a list had rebooted, and a ninth was destroyed. That one had handed off, but the only running node that knew so was a newcomer far round the ring, which was in none of the partition's configurations. No leader has a reason to ask it.
The judge merges the histories of all running nodes (`World.stuck`), and so took the doubt for needless. But the rebooted and the dead were a quorum, for which the contract allows an order, and a vouch ended it in 3 s.
So the judge asked too much. It has not been changed, and can fail another storm in this way.

Storm 54000878 left 1,268 partitions in doubt at aa0f7947, and was not traced.
