# Do surplus copies ever go?

[An independent check](../runs/an-independent-check-of-homes-and-courses.md) ended with over four copies of 17 to 86% of its blobs. It cuts campuses off, and each side of a cut makes three copies of its own.
They stay on purpose until a store is 80% full, since they make the next repair free. But no test demanded that they then go: the only one asked that something was deleted.

So storms now leave every store without room for a while after the calm, and demand that no keeper holds on to a copy that it knows to be surplus. All figures are simulated.

## Holders in step never deleted

A holder marks its copy before it asks the others, and one that is marked vouches for nobody. Stores that fill together sweep together, fail together, and wait equally long.
In storm 52100066 four holders asked within 40 ms of each other at every try, and none ever deleted.

Now a holder that is asked by one that ranks first by lot takes its own mark back. That ends its own deletion, so the proof of safety is as it was.
Six holders of 100 blobs were rid of all 200 surplus copies in 6 s on each of six seeds. Before, it took 7 to 38 s. A random wait would have needed several tries.

## Deleting passed the limit on upkeep

The calls that ask four holders, and then tell them, were counted as repair and waited for nothing. They deliver nothing, so by the contract they are upkeep.

| Stores at 89% after a cut | The busiest minute before | After, at 30 KB a sweep |
|---|---|---|
| 6 labs, 2,000 blobs | 20,609 B/s | 4,717 |
| 30 labs, 2,000 blobs | 11,300 | 3,855 |
| 6 labs, 10,000 blobs | 87,377, counting every byte on the wire | not run |

A store that still takes copies now deletes only what fits the accounts of all the holders, and 20 KB of calls a sweep at most.
**The price** is that it frees under one copy a second, where it freed hundreds. One that is 90% full, or drains, deletes at full speed as before, and that is still counted as repair: third copies and puts may be waiting for its room.

## What is left

- Holders learn of each other in pairs, so two that took their copies on different sides of a cut may never meet. The first form of the check demanded four copies at most, and with both fixes failed 3 of 150 storms, of which 85 had surplus copies.
  Each had a blob with five, whose holders either knew of only three others or were alone on their campuses. To introduce the holders to each other would double the bytes of a deletion, and was not built.
- Two of the first four failures were the check's own. It gave stores a size of one byte, and an empty one then gossiped that it had room.

**Tests.** `TestHoldersThatRunOutOfRoomTogetherAreSoonRidOfEverySurplusCopy` and `TestCrowdedStoresDeleteSurplusCopiesUnderTheCeiling`.
