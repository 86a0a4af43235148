# Three limits of a history are bugs (two are open)

The manual called these limits of the design. An independent review of its promises found no proof that they must be. Each costs 503s, and none gives a wrong answer.

## Five gaps after reboots

After five such gaps, a write-off of one machine from each of three left a gap for ever. `Folded` put all their machines into one stand-in, with the least of their quorums.
It now folds only lists that rest on the same machines, as every night's do, and all into one only beyond eight kinds. `TestFiveGapsAfterRebootsEndAsFourDo` runs for 100 nights.
A ballot can then carry eleven gaps in place of four, at about 300 bytes each, until the operator vouches.

**Some bound must stay.** A write-off leaves a gap if it names a quorum of the machines that rebooted together. Of 24 machines there are 346,104 sets of seven, and any two different families of them differ on some write-off.
So a history that is always exact needs a bit for each set, 43 KB, and every ballot carries the history.
`TestNineDifferentGapsAfterRebootsEndAsEightDo` shows the ninth kind, and is marked. What is left to try is the same as for the 32nd list, below.

## A power cut just after a heal

Keepers obeyed [an order that was older than their list](a-list-dated-after-an-order-that-it-lacked.md) and drew new disks, so they had no heirs until the next list, and a power cut needed a write-off.
A run now keeps its disk if it is nobody's heir, and the lists in use name it and are later than the order. It forgets its earlier runs all the same, and draws a new disk as soon as any history shows one.
Our first try also minded superseded lists, which most keepers still had. `TestAPowerCutJustAfterKeepersHaveGivenUpTheirHeirsNeedsOnlyAVouch` was marked.

## The 32nd list in doubt (open)

It is not replaced, though it has a quorum, since `maxInDoubt` bounds a history. `TestAQuorumCanReplaceItsListHoweverManyEarlierOnesAreInDoubt` is marked.

Folding cannot help. Each such list waits for a quorum of its own silent machines, and their return or write-off must end just that doubt. So the history needs their names, which are all different in the test, and grows by some with each list.
To forget them is either a false 404 or a permanent gap that no operator has ordered. A higher bound would pass the test's 40 lists and mend nothing. What is left to try is to keep old lists out of ballots, and fetch them only for a 404.
