# A claim that was refused blocked a course

**How it showed.** A campus was cut off just as its node claimed a title, and that node was told 503. Two minutes later another published under the title, and was acknowledged. After the heal new readers got 409,
and the first node's next try got 200, so that the name led to two courses. A hostile claim that raced the lecturer's gave the same 409 in 4 tries of 100, with no fault. Found by an independent check of the clients.

**Cause.** A claim counts once any keeper has it, though it was never acknowledged. And a publisher went ahead if it was among the claimants, whoever else was.

**Fix.** An edition is posted only after its claim was acknowledged. So among rivals, one of which a complete listing shows no edition is passed over. A publisher goes ahead only if that leaves it alone, or if its node has served its course under the bare name.
If it leaves nobody, intents decide, as for a free title.

**Cost.** Where there are rivals, a listing for each. If two have editions, a publisher whose node has not served its own course must use the full name. No message changes.

A second independent check found that first form incomplete. With the lecturer revoked, the rival without an edition was preferred, and the name got 404. And a listing in doubt gave 409.
Editions now count before standing, and doubt gives 503. `TestARefusedClaimDeniesNoCourseOfARevokedPublisher`, `TestARefusedClaimDeniesNoCourseWhenOneListingFails` and `TestARefusedClaimIsNoConflictInDoubt` show those.

**Still open.** An edition does not say whether it was published under the bare name. So once the refused claimant publishes under its full name, new readers get 409, as they do after a hostile race with an edition.
A second note that says "my claim was acknowledged" would not do: no existing course has one, so a hostile rival that posted it would take the title.

**Tests.** `TestARefusedClaimThatTurnsUpBlocksNoCourse` and `TestOfTwoClaimsWithNoEditionTheFirstToTryAgainHasTheTitle`, and the expected failure `TestARefusedClaimBlocksNoCourseOnceItsAuthorUsesItsFullName`.
`TestAHoardedClaimSparesACoursesReadersAndEndsWithItsAuthor` demanded 409 of a new reader for a claim with no edition. It now demands the lecturer's course there, and the 409 once the attacker has an edition.

**Since then.** The marked test passes unmarked.
