# Simulated tests on other seeds, at 51aabf68

Each test was played by itself, with 1000, 2000 and so on added to its seeds. None of these plays is on its own seed. This repeats one row:

    tools/rate 51aabf68 internal/sim/storm -run '^TestAFullUplinkIsBlamedOnNoLab$' -first 1 -seeds 40

There were 7,301 plays, in 201 core-minutes. Cheap tests were played more often, and one that had missed went on to 20 or 40. **So the survey is thin:** a costly test that misses on one seed in ten has probably not been found, and the last column is a lower bound.
The sweeps of `make soak`, the patch night's eight seeds and the storms were left out. So were unit tests with a generator of their own, which no shift reaches.

| Package | Tests | Plays of each: least, median | Tests that missed | Failures to expect on a new deal |
|---|---|---|---|---|
| `orders` | 56 | 1, 9 | 4 | 0.8 |
| `overlay` | 74 | 1, 13 | 3 | 0.2 |
| `sim/rehearsal` | 2 | 2, 5 | 0 | 0.0 |
| `sim/scenario` | 4 | 1, 3 | 0 | 0.0 |
| `sim/storm` | 436 | 1, 7 | 10 | 1.3 |
| `sim/trial` | 53 | 1, 4 | 4 | 1.7 |
| `sim/whole` | 33 | 1, 6 | 0 | 0.0 |
| `storage` | 109 | 1, 9 | 0 | 0.0 |
| `transport/pull` | 84 | 1, 9 | 10 | 4.0 |

No play crashed, and the judge saw no wrong bytes, false 404, loss or wrong deletion. All these are now [rated](../decisions/tests-on-many-seeds.md), unless the note says otherwise. Those that touch a promise are known issues.

| Package | Test | Failed | Note |
|---|---|---|---|
| `orders` | `TestAClaimToALongBookHoldsANodeUpOnlyForAWhile` | 2 of 40 |  |
| `orders` | `TestALeadThatHasBecomeSlowIsAwaited` | 16 of 40 | **Not rated.** On one seed a node would serve a blob that is taken down. On the rest the story fails to set itself up. Both have since been mended. |
| `orders` | `TestAnyBooksBecomeOneUnderTheCeilingAndThenRest` | 3 of 40 | Over 5 KB/s. |
| `orders` | `TestTheNodeThatTookALargeTakedownIsInformedSoonAfterASleep` | 9 of 40 |  |
| `overlay` | `TestANodeChangesStandingWithItsNetwork` | 2 of 40 | A lookup names the wrong owner just after the move. |
| `overlay` | `TestTheDeadAreAskedNoLongerThanTheLossExplains` | 3 of 40 |  |
| `overlay` | `TestWhenAllKeepersDieTheListsEmptyAndFillAgain` | 3 of 40 |  |
| `sim/storm` | `TestAClassBehindAFullUplinkIsRefusedInTimeAndServedWhenItRetries` | 9 of 40 | The blob crosses twice, and an answer takes from 30 s to over a minute. |
| `sim/storm` | `TestAClassThatOpensSeveralSmallFilesLeavesASlowLab` | 9 of 40 |  |
| `sim/storm` | `TestAConfigurationThatNeedsItsForgerHarmsOnlyWhatThatLeads` | 5 of 40 | Probably the same. Not traced. |
| `sim/storm` | `TestAForgedHistoryDoesNoHarm` | 7 of 20 | Only with members that do not exist. With a minute more before the forgery it was 0 of 10, so these are probably keepers that had no history yet. |
| `sim/storm` | `TestAFullUplinkIsBlamedOnNoLab` | 2 of 40 |  |
| `sim/storm` | `TestAHomeDoesNotRepeatASearchThatHasJustFailed` | 2 of 40 |  |
| `sim/storm` | `TestALabOnASlowLinkHoldsUpNoOtherLabsVotes` | 1 of 40 | A rebooted lab has no votes in time. |
| `sim/storm` | `TestAPutTellsAFewKeepersAndTheRestHearWithoutAPull` | 3 of 20 |  |
| `sim/storm` | `TestNoGetTakesOverEightDatagramsOfOffers` | 2 of 40 |  |
| `sim/storm` | `TestTheFounderSoonHandsOverToALargeFleet` | 1 of 40 |  |
| `sim/trial` | `TestAGetBehindACutIsCheapOnEverySeed` | 8 of 9 | Deleted. Its mark was wrong on 6 deals, and 2 took over 50 datagrams. `prices` has its verdict. |
| `sim/trial` | `TestEveryTrialKeepsItsPromisesInASmallFleet/busy-hosts` | 10 of 20 | The ring takes over 20 rounds. On one seed calls were also answered late. |
| `sim/trial` | `TestEveryTrialKeepsItsPromisesInASmallFleet/prices` | 1 of 20 | Its baseline is 2 of 184, from the plays of the deleted test. |
| `sim/trial` | `TestEveryTrialKeepsItsPromisesInASmallFleet/rush` | 5 of 20 |  |
| `transport/pull` | `TestABlobAtRiskHasItsShareOfALinkThatACrowdFills` | 5 of 20 | It had as little as 0.08 of the link, where 0.5 is due. |
| `transport/pull` | `TestACubicDownloadKeepsAFairShareBehindAShallowBuffer` | 5 of 40 |  |
| `transport/pull` | `TestALongDownloadDoesNotTakeABadRadioForAShallowBuffer` | 28 of 40 | On 17 its known miss did not show. 13 missed another limit, and that is its baseline. |
| `transport/pull` | `TestALongDownloadDoesNotTakeARadioForAShallowBuffer` | 11 of 40 |  |
| `transport/pull` | `TestANewLaptopSoonFindsThatItsLinkIsFast` | 8 of 40 |  |
| `transport/pull` | `TestAReaderThatDeniesLossIsHeldToItsShare` | 11 of 40 |  |
| `transport/pull` | `TestFortyHomesBehindOneTrunkLoseLittle` | 31 of 40 |  |
| `transport/pull` | `TestGetsStayInTimeThroughALongSplit` | 14 of 20 | The p99 of gets was up to 30 s. |
| `transport/pull` | `TestReorderingIsNotLoss` | 6 of 40 |  |
| `transport/pull` | `TestRepairYieldsAtBothEnds` | 22 of 40 |  |

A review had seen `TestListsFollowRebootsBesideTwoCrashLoops` fail on one seed of four. Here it failed on 0 of 8, so it is not rated.

**Cost.** On the unchanged protocols the rated tests took about 29 core-minutes, where they and the deleted test had taken about 4. The simulated part of `make test` was about 85, so it grows by under a third. That deal is a dear one, since each test repeats its baseline's very misses.
