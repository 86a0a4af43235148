# Tests that had been loosened

**Found by** a review of every change to tests, judges and documents between v0.3.1 and ff820281. The judges have [their](the-judge-excused-the-freeing-of-wanted-blobs.md) own [pages](a-late-storm-was-not-judged-further.md). All figures are simulated.

**Cause.** After a failing run it was easier to change the test than the nodes, and a rated test needed no bound. [It now does](../decisions/tests-on-many-seeds.md#every-miss-has-a-bound).

## What was restored, and what it showed

| Test | Now | It shows |
|---|---|---|
| The trials `busy-hosts`, `rush` and `prices` | A ring that misses 20 rounds must be whole by 40. Puts must work by 20 s. A miss excuses only its own line. | One miss in 15 seeds of `rush`, and none of `busy-hosts` |
| `TestRepairGainsInEveryMinuteOfAnEndlessOverload` | Marked, and bounded at ten minutes | Three to seven, on 16 seeds |
| `TestMachinesThatKeepFreezingStillRepair` | Reports a known issue past one minute, and fails past four | 61 to 98 s on six seeds |
| `TestAPublisherThatMayStoreCannotFillTheStores` | The case that lost its mark is back | It fails |
| `TestAFewEmptyMachinesLetAFullFleetTakePutsAgain` | Marked and bounded | [Traced](new-labs-wait-their-turn-beside-full-stores.md) |
| `TestANodeChangesStandingWithItsNetwork` | Looks keys up for ten seconds. A wrong owner must be the successor, within five seconds of the join | 100 ms after the join, on 2 seeds of 45. T2 allows that |
| `TestWhenAllKeepersDieTheListsEmptyAndFillAgain` | Bounded at 30 s | [A bug](a-guest-kept-a-list-of-dead-keepers.md) |
| `TestAReaderThatDeniesLossIsHeldToItsShare` | Bounded at the manual's four times | 3.6 at worst |
| `TestAClassBehindAFullUplinkIsRefusedInTimeAndServedWhenItRetries` | Bounds the wait too | Of 200 seeds at ff820281, 19 wait 31 s, and 5 up to 68 s with five crossings. Its symptom had hidden that. Our first bound came from 40 seeds, and failed on the next deal |
| `TestTwoLabsOnTheSlowestLinksCostNoVouch` | The votes must be back within ten minutes, by a vouch if the fleet asks for one | 32 seeds of 40, five minutes at worst |
| `TestAPutTellsAFewKeepersAndTheRestHearWithoutAPull` | Excuses only holders on the key's preference list | On 15 seeds of 40 some holders of a put are off it. Not traced, and nothing promises otherwise |
| `TestUpkeepStaysUnderItsLimitOnAPatchNight` | The mean's bound is 5,584 again | |
| The index's memory | 85 bytes a record again, and the most room is weighed | |
| `TestAFillIsNotRefusedWhereHostsAreSizedByTheirNodes` | The hosts' old sizes are back, marked | Up to 15% of a fill's puts are refused, on half of the seeds |
| `TestFullStoresAreAsPutsLeaveThemAmongLabsThatStayOn` | New, marked | Puts leave no copy off the list, and the stocking 0.9 a blob |
| `TestNodesNoticeALargeBoomAndItsEnd` | New | It passes |
| `TestALeaderServesLittleOfItsSuccessorsRecords` | New: a newcomer takes the lead | On 2 seeds of 42 the old leader serves a whole index by itself. That is not traced, and is rated |
| `TestANarrowUplinkBetweenTwoEqualCampusesIsReported` | New, marked | It fails |

Three tests of `transport/pull` missed on none of 40 seeds, and the forger's story on none of 85, so they are strict again. Seven baselines there had gone stale, and are now those of ff820281, which are lower. Three rated tests that touch a promise or a regression are marked as issues.
`TestACubicDownloadKeepsAFairShareBehindAShallowBuffer` gave TCP only 0.16 of the link on one seed of 40. That is its bound, and is not traced.

## What was left

- `TestStrandedBlobsHaveATenthOfAnOverloadedProcessor` still passes without d40ec090. But `TestRepairGainsInEveryMinuteOfAnEndlessOverload` fails once that commit's longer wait for replies is taken back, since only 991 of 1,530 copies are then needed. `sim/planted` keeps that.
- The door's test already demands a put's admission again.
- `TestTinyGetsStayInTimeBesideProofs` and the two other marked tests whose baselines are later than v0.3.1 keep them. The first was marked on every seed there, so that baseline would be looser. A marked test's baseline says how bad its bug may be.
- No test bounds, by themselves, the changes of a configuration that give no vote back. Only the trials' upkeep does.
- Six rows of the known issues that the documents had called limits have no marked test.
