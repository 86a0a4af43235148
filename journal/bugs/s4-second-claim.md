# S4: a publisher could block any course's name

**How it showed.** In a network of more keepers than one list holds, a second claim was witnessed by keepers that had once kept the title. Nodes then answered 409 for the course. Found by an independent review of 7103b56.

**Cause.** A witness went by its own records, which are not kept up once it has left the label's list.

**Fix.** Before it signs a claim that it has not filed, a keeper lists the label itself, and needs a quorum's answer with no other author in it. That also holds behind a cut, whatever program the publisher runs.

**Cost.** A first claim takes one more round trip, and up to nine listings. A publisher may have a keeper do that 64 times at once, and then once in five seconds.

**Test.** `TestAPublisherCannotClaimATakenTitleThroughFormerKeepers`. `TestOnlyANodeWithTheLabelsRecordsIsAWitness` had a lone founder sign a claim. It now signs another note there, and must sign no claim.
