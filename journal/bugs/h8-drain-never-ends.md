# H8: a drain that never ended

**How it showed.** In storm 702331 one of five keepers drained, gave up all its copies, and kept a vote for ever.

**Who found it.** Found by an independent review of 7103b56.

**Cause.** During a one-way cut another keeper had made a proposal that nobody else heard of. A leader does not believe such a report, counts its teller
as silent, and proposes a newer list to rise above it. But that list would have had three members, and a leader does not go under five for want of keepers
that are alive and silent. So it waited for the teller, whom only the new list could bring back.

**Fix.** A keeper that answers and is not believed is not waited for. It is a member again in the next list, once its proposal has been outbid.

**Cost.** In a fleet of five or fewer, a list may be one member shorter for some seconds. A rogue keeper gains nothing, since it could do the same by resigning.

**Test.** `TestADrainEndsInASmallFleetDespiteAnothersProposalThatNobodyBelieves`, which failed on 8 seeds of 8 without the fix, and passes on 20 of 20 with it.

**Not traced.** Two more drains took too long in storms that had [the waiting of large fleets](../decisions/reports.md) forced on. No repeat of those runs after this fix is recorded.

## Where three keepers are left

**How it showed.** In storm 11000014, of a sweep of fresh storms, one of four keepers drained after disks had failed now and then. It gave up its copies, and 150 s later still waited. No answer was wrong.

**Cause.** A leader had two proposals that only the draining keeper had heard of, and the first named that one. The other two keepers did not believe the leader, so its deputy set out to outbid it.
But a list without the teller would have had two members, and none has fewer than three. That arc's list could then not change until a fourth keeper came.

**Fix.** Where the rest are too few, the one that is not believed is a member of the list that outbids it. The rest open that list and retire the old one without its word, as before.
Nothing more is believed than was, and it would have been a member of the next list anyway.

**Cost.** A rogue among three keepers can have a list replaced every 45 s, as it can among more. No message or format changes.

**Tests.** `TestADrainThatLeavesThreeKeepersEndsDespiteAProposalThatNobodyBelieves` sets the storm's state up, and takes the place of a test that only played its seed.
In `TestADrainEndsThoughItsOnlyReplacementIsNotBelieved` the teller is new to the list. Both fail on 20 seeds of 20 without the fix, and pass on all with it. The storm's drain now ends after 72 s.
