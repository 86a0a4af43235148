# T4: tests that held only on their own seed

Found by an independent review of 7103b56. All figures are simulated. None of these broke a promise.

| Test | Cause | Done |
|---|---|---|
| The overlay's set-up, about 3 fleets of 100 | While a fleet has one keeper, every newcomer joins its line, and is given a turn up to 25 s off. The set-up allows 15. | The keepers now join first. The limit is the same. |
| `TestANodeChangesStandingWithItsNetwork`, 6 seeds of 29 | It looked keys up once all successors were right, while the next node could still lack its new predecessor. | It waits for that too, within the same 25 s. |
| `TestALiarNeitherFillsViewsNorEvicts`, 2 of 29 | The victim took none of the inventions, probably since the liar's share was full of true samples. The test rightly refuses to pass then. | The liar goes on until one is taken. |
| `TestAPutTellsAFewKeepersAndTheRestHearWithoutAPull` | It judged one put, and in one put of ten the relay overtakes the last vote. | It judges twenty. Each must reach the whole list, and most must be acknowledged first. |

We first tried to mend the line itself: a follower that met a keeper whom it did not list polled sooner. That made the lines longer, and 20 fleets of 400 missed the 15 s, where 4 of 200 had.

## Still open

- `TestMostKeepersResignAfterABoot` fails on 4 seeds of 29, and `TestWhenAllKeepersDieTheListsEmptyAndFillAgain` on one. They were not traced. `TestKeepersFindEachOtherInTimeOnEverySeed` is the expected failure.
- `TestLabsThatRestartOneAfterAnotherReplaceNoCopies` failed on one seed of four, and one lookup of `TestFleetsOfEverySizeFindOwnersAndWindows` on one of 29.
- Storm 3295's island was not looked at again.
