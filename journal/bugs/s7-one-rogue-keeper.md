# S7: what one rogue keeper forged outlasted its revocation (partly open)

Found by an independent review of 7103b56. All results are simulated.

| How it showed | Cause | Fix |
|---|---|---|
| A leader made a list of real keepers that could not be retired without it. | A revoked member was waited for like a dead one. | A list is retired without it, wherever it is no quorum and the rest are on two campuses. A leader's list that this would not end is refused: one that also needs made-up or dead members, or in which it is a quorum. |
| Among three keepers, one forged a list of ghosts. | A read reckoned with a quorum of one of three, so no two could judge the third. Nor could any number on one campus judge the only keeper off it. | Reads reckon with two of three, as writes already took. A history counts as sound where the other keepers meet every quorum of it. |
| After a large write-off, a keeper forged its gap, or a list of the machines that were named. | A gap was believed beside any order that named enough machines. | A node believes a gap that its orders explain in a list that it has. Any other, and any list that would bring one, needs a second keeper's word. A leader waits until its voters have the list. |

Two of three is now the one rule for reads and writes, so two special cases are gone, and three keepers that lose one need no write-off. Lists of data format 3 keep a quorum of one.

An honest leader is refused too, if its newcomers die before anybody else has met them. Nothing used to end that. Its deputy now stands in, and outbids the proposal (`TestALeaderThatNobodyBelievesIsOutbidByItsDeputy`).

**What that fix broke.** At first a revocation also stood in for the keeper's vote on a new list. An independent check showed that a restored campus could then go on behind a cut, and the others denied its puts.
It no longer does (`TestARevocationLetsNoSideGoOnWithoutAQuorum`). So a list that needs its rogue for every put takes a write-off as well, which leaves no gap.

Nor does it stand in for the hand-off of a list's only keepers off one campus, [which could end in a false 404 too](a-revoked-keeper-and-a-restored-campus.md).

**Cost.** A small list may take in a newcomer some seconds later, once its members have met it. A write-off that leaves a gap can take one more round of reports. No message has changed.

**Tests.** In `internal/sim/storm`: `TestARogueLeadersDoubtEndsWithIt`, `TestNoListThatARogueLeaderMakesOutlastsIt`, `TestARogueLeadersListOfDeadKeepersLeavesNoGap`, `TestAForgedHistoryEndsWithItsForger` and `TestAForgedGapDoesNotLastAfterALargeWriteOff`, which fail without the fix.

## A node that had just started

Five of six keepers started together, and the sixth told them of a list of ghosts. They had met too few keepers to judge it, took it, and gave no 404 again.
Among thirty, six keepers took it for partitions that their first, partial views gave them, and a true vouch was then refused for 23 machines.

**Fix.** For thirty seconds after it has come back with a history, a node takes a list whose members it has neither met nor had in any list only if witnesses confirm it. With too few witnesses it ignores the report, which is always safe.
A first version asked that only where the node had a history of that very partition, and failed among thirty.
A second trusted time to bring the witnesses. But after a restart in a calm some keepers do not call, and on one seed in twelve the forgery was taken in the thirty-first second. So a node that is still told of such a list after fifteen seconds calls those that it has not met.

**Cost.** A keeper that returns after most of its fellows were replaced waits until it has met two of them, or for thirty seconds. No message has changed.

**Test.** `TestAForgeryThatNobodyCouldJudgeEndsWithItsForger`, whose five cases all fail without the fix. Its first form was wrong: it rebooted five keepers of six and gave no vouch, so it got no 404 with no forger either.
It now gives the vouch, and also plays restarts, a minute of forging, an epoch that cannot be outbid, and thirty keepers.

## What stays open

**Until it is revoked, one keeper can turn 404s into 503s** (`TestOneKeeperCannotStopThe404s`). The test's rogue forges a history in each ballot. A read could leave that ballot out, as a put does.
But the rogue need only say instead that it has a record of the key. The only honest recorder in reach says the same, after the others' disks were emptied or restored, and the contract excuses no 404 against its word.
Only records that their publishers had signed would tell the two apart, and none that exists is. To leave one ballot out would stop no rogue that means harm, and could overrule a lone honest one.
It ends with the revocation (`TestThe404sAreBackOnceAKeeperThatStoppedThemIsRevoked`), as does each of the simulator's eight kinds of misconduct (`TestWhateverAKeeperHasDoneEndsWithItsRevocation`).

**A node that cannot judge believes a forgery, and is then its second witness** (`TestAForgeryThatANewcomerTookEndsWithItsForger`). That is a node which has no history yet, or whose keepers are mostly gone. A rogue that is the only keeper off a campus cannot be outbid either, so its lists may have some ghosts among real members.
It may need a stranger's history, and made-up members look just like real ones beyond a cut. To drop a list when its teller is revoked would deny the keys of a true one. It would take signed lists, with a chain of proofs behind each floor.

The rule for a node that has just started was tried for newcomers too. It passed that test, and kept the forgery from newcomers among 6 and 20 keepers. Among 30 it did not, since a newcomer's view filling looks like growth, in which its witnesses are as new as itself.
It was not kept: `TestServiceReturnsSoonAfterEverybodyRestarts` failed on three seeds of three, where it had on one, and `TestAForgedHistoryDoesNoHarm` once. Neither was traced, so it is worth another try.
Where the others refuse a newcomer's forgery, they go on exchanging reports with it, at up to 23 KB/s (simulated, among nine).
