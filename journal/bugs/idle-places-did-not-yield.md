# Places that brought nothing did not yield

**How it showed.** An independent check of hostile members stopped all gets with three readers, and all puts with two publishers. The first fixes shared those places out by member.
On a simulated clock, 256 readers that dripped one upload each still kept all of a holder's bodies open, and forty publishers whose transfers never ended still took all of a keeper's places.
On real nodes, forty publishers that sent nothing at all stopped no put (measured once).

**Cause.** Only a reader with more than four uploads ever lost one, and a put kept its place however little it brought.

**Fix.** While the spool is short and no reader is greedy, the upload that has longest been pulled at under 16 KB/s goes, once it is half a second behind that pace. One whose asks wait at the holder never does.
A publisher that has under four places, and finds none, takes one from the publisher that has most: the put that has brought least is stopped.

**What is left.** Sixty readers that pull faster, or begin anew twice a second, still take every file, and 64 publishers with one place each leave nothing to take. So does an honest crowd. `TestSeventyPublishersCannotTakeAllOfAKeepersPlaces` is expected to fail.

**Tests.** `TestHundredsOfReadersCannotKeepASourcesBodiesOpenByDripping` and `TestFortyPublishersCannotTakeAllOfAKeepersPlaces`. Both failed without the fix.

**Cost.** While a holder's spool is short, a repair over a slow link can lose its upload, and must ask again. At a keeper with 64 puts or more under way, one can be stopped, and goes to another keeper. No message or format changes.

## The places outlasted a revocation

Found by reading. Bodies travel outside a member's sessions, so a revocation did not stop those that it was sending. At the slowest pace that a keeper bears, a chunk in two seconds, one body holds its place for over a day.
A revocation now stops the member's puts and repairs, and those that wait in line do not begin. Its downloads were ended already (`TestARevokedMembersTicketsEnd`).
`TestTheirPlacesAreFreeOnceSeventyPublishersAreRevoked` and `TestNoRepairOfARevokedKeeperGoesOnOrBegins` fail without the fix. The cost is that a copy which a revoked keeper was truly sending must come from another holder.

Before the revocation, only a quota for each invitation could help. Seventy members with one place each are just what an honest crowd is, and nothing else says that they are one person.
