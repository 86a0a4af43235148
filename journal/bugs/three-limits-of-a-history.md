# Three limits of a history are bugs (open)

The manual called these limits of the design. An independent review of its promises found no proof that they must be. Each costs 503s, and none gives a wrong answer.
Each now has a test that is marked as expected to fail, and no fix has been tried.

| What happens | Cause | What to try | Test |
|---|---|---|---|
| After five gaps from reboots, a write-off of one machine from each of three leaves a gap for ever. After four it leaves none. | `Folded` puts all their machines into one stand-in, with the least of their quorums. | Fold only lists that rest on the same machines, as every night's do, and the others only at a much higher bound. Some bound must stay, since every ballot carries the history. | `TestFiveGapsAfterRebootsEndAsFourDo` |
| The 32nd list in doubt is not replaced, though it has a quorum. | `maxInDoubt` bounds a history. | Fold the oldest into a stand-in that waits for all their pending members. | `TestAQuorumCanReplaceItsListHoweverManyEarlierOnesAreInDoubt` |
| A power cut just after a heal needs a write-off, where a vouch should do. | Keepers obey [an order that is older than their list](a-list-dated-after-an-order-that-it-lacked.md) and draw new disks, so they have no heirs until the next list. | Let a run that is itself a member keep its heirs when it resigns, and disown only the runs before it. | `TestAPowerCutJustAfterKeepersHaveGivenUpTheirHeirsNeedsOnlyAVouch` |
