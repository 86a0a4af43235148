# H8: a drain that never ended

**How it showed.** In storm 702331 one of five keepers drained, gave up all its copies, and kept a vote for ever.

**Who found it.** Found by an independent review of 7103b56.

**Cause.** During a one-way cut another keeper had made a proposal that nobody else heard of. A leader does not believe such a report, counts its teller
as silent, and proposes a newer list to rise above it. But that list would have had three members, and a leader does not go under five for want of keepers
that are alive and silent. So it waited for the teller, whom only the new list could bring back.

**Fix.** A keeper that answers and is not believed is not waited for. It is a member again in the next list, once its proposal has been outbid.

**Cost.** In a fleet of five or fewer, a list may be one member shorter for some seconds. A rogue keeper gains nothing, since it could do the same by resigning.

**Test.** `TestADrainEndsInASmallFleetDespiteAnothersProposalThatNobodyBelieves`, which failed on 8 seeds of 8 without the fix, and passes on 20 of 20 with it.

**Not traced.** Two more drains took too long in storms that had [the waiting of large fleets](reports.md) forced on. No repeat of those runs after this fix is recorded.

**Still open where three keepers are left.** In storm 11000014, at 5c20fcf and since, one of four keepers drains after disks have failed now and then. It gives up its copies, and 150 s later still waits.
It and one other have two unopened proposals for one arc, of which the first names it. The other two have neither. By reading, the leader does not believe them, and a list without their teller would have two members, which is too few to outbid them.
No answer was wrong. It was found too late to change the protocol, so no fix has been tried. `TestADrainThatLeavesThreeKeepersEndsAfterDisksHaveFailed` is expected to fail.
