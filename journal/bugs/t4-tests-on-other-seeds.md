# T4: tests that held only on their own seed (mended: they are judged by their rate)

Such tests are now [played on many seeds](../decisions/tests-on-many-seeds.md). The times under "Still open" are targets that nothing promises.

Found by an independent review of 7103b56. All figures are simulated. None of these broke a promise.

| Test | Cause | Done |
|---|---|---|
| The overlay's set-up, about 3 fleets of 100 | While a fleet has one keeper, every newcomer joins its line, and is given a turn up to 25 s off. The set-up allows 15. | The keepers now join first. The limit is the same. |
| `TestANodeChangesStandingWithItsNetwork`, 6 seeds of 29 | It looked keys up once all successors were right, while the next node could still lack its new predecessor. | It waits for that too, within the same 25 s. |
| `TestALiarNeitherFillsViewsNorEvicts`, 2 of 29 | The victim took none of the inventions, probably since the liar's share was full of true samples. The test rightly refuses to pass then. | The liar goes on until one is taken. |
| `TestAPutTellsAFewKeepersAndTheRestHearWithoutAPull` | It judged one put, and in one put of ten the relay overtakes the last vote. | It judges twenty. Each must reach the whole list, and most must be acknowledged first. |

We first tried to mend the line itself: a follower that met a keeper whom it did not list polled sooner. That made the lines longer, and 20 fleets of 400 missed the 15 s, where 4 of 200 had.

## Lists of keepers

**A fleet that joins in any order** (fixed). The late nodes had been given turns up to 23 s off by one of the first keepers, with a list of 4 to 10 where there were soon 12. Most of such a line is idle, since its members move to other keepers.
A keeper now shortens its line in proportion as keepers come. A follower that hears from a keeper that its list lacks asks early, by a new lot. It does not ask that keeper itself, or any rogue could make itself believed.
`TestAFleetThatJoinsInAnyOrderSettlesInTimeOnEverySeed` is no longer an expected failure.

**Four keepers in five resign** (partly fixed). There were two causes. A keeper with no room meets one peer a second, and spent all those turns on samples that still called the resigned keepers.
It now heeds only the members of its view while it has no room. And a keeper that was the last to learn of another had by then given its followers turns of 7 to 9 s, where the test allows six.
Where all keepers are known, turns now come twice as fast for 15 s after their number changes.

| Tried | Fleets that were late |
|---|---|
| Before | about 1 in 7 |
| Asking the freshest hearsay first | 3 of 60 |
| Dropping old hearsay once some has proved false | 12 of 100 |
| **The two changes above (kept)** | 4 of 200 |
| Those, and dropping old hearsay | 2 of 200, too little for a third rule |

**Cost.** Up to 300 B/s more on a keeper with many followers, for those 15 s and only while it has room, and a poll with a handshake for each early turn (calculated). No message has changed.

## Still open

- The fleets that are still late are so by a few seconds: a keeper is at its ceiling, or has drawn a dozen followers. Nothing promises those times. `TestKeepersFindEachOtherInTimeOnEverySeed` is the expected failure, and allows 8 of 200.
  Each of them must still be right within 40 rounds. These sweeps run without the race detector, under which each would take many minutes.
- `TestLabsThatRestartOneAfterAnotherReplaceNoCopies` is no regression. It failed on 3 seeds of 16 at a62d44f, with 20 to 57 copies where it allows 19, and on 1 of 16 at 146db3c, with 22.
- `TestWhenAllKeepersDieTheListsEmptyAndFillAgain` fails on seeds 17 and 44 of the first 60 (at 75d90b8d). One guest is left with no live peer: its three join addresses and the twenty or so members that it remembers were all keepers, since the set-up has those join first.
  No member calls a guest. One found its way back after 22 s, and the other not in two minutes. The test asks too much of a guest that knows nobody alive, and has not been changed.
  At 97733aec it fails on seeds 3, 29, 44, 54 and 59. On 44 one node's list has not emptied. On the others one or two guests learn of the new keepers after 11 to 23 s, where it allows 10.
- `TestFleetsOfEverySizeFindOwnersAndWindows` fails on seeds 20 and 35 of those 60, also with no loss. It looks keys up under two seconds after the last join, when first successors are right but one node's ring view still ends in a member half a ring away.
  That node takes the far member for the owner of all between, and the far member sends the query back. Every attempt goes the same way, since `Table.Route` avoids no presumed owner. The lookup worked two and four seconds later, and no answer was false.
  Since d9e7b26e a query that has come back goes to the nearest node before its target. At 97733aec the test passes on all 60 seeds.
- At 97733aec the trials `rush` and `roll-out` stay within their bounds on seeds 1 to 8. That is too few to call them mended.
- The cold start of `searches` passes 5,000 B/s on two seeds of nine (5,035 and 6,313, at 97733aec), before any search is made. The other trials have a known bound for that phase, and this one has none.
- `TestMostKeepersResignAfterABoot` passed on all 60.
- Storm 3295's island was not looked at again.
