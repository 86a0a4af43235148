# What became of each simulated test under the rule for reboots

A fault test stays as strict, or demands what the contract now says. Only a test of deleted code goes. Names are as at cf50dd8, without `Test`.
Wherever a story killed a process and started it on the same disk, that began a new run. So all such stops are now reboots, unless the table says otherwise.

## Stories that now play both ways

Each demanded 404s with no operator after a quorum had started anew. Each is now played twice: with restarts and no operator, and with reboots and one vouch.

`SpreadKeepersGetNoGapFromBurstsOfRestarts`, `LabsThatCloseCampusByCampusOpenWithNoGap`, the three `AFullMarginOutlasts…`, `OneLaptopGivesThreeCampusesOfLabsNoGap`, `LaptopsThatGoHomeAfterTheLabsLeaveNoGap`,
`LabsThatOpenAgainWaitForNoLaptop`, `ALaptopThatResignsLeavesNoCampusAlone`, `ALaptopThatComesOnAtNightForgetsNoLabs`, `LaptopsThatRestartWhileAllLabsAreClosedForgetNoLabs`, the two `…ComeAndGo…ForgetNoLabs`,
`LabsOfTwoCampusesAndLaptopsOfAThirdGetNoGapFromANight`, `SpreadKeepersThatRestartOnEachOthersHeelsLeaveNoGap`, `SpreadKeepersKeepTheirMarginThroughAReboot`, `SpreadKeepersGetNoGapHoweverLongACampusIsAway`,
`ServiceReturnsSoonAfterEverybodyRestarts`, `AbsentKeysSoonGet404AfterLabsHaveMoved`, `ACampusThatWentOnWithStandbys…`, and the power cut everywhere of `OneCampusAndTwoDeadMachinesNeedNoOperator`.

## Stories that demand something else

| Test | Now | Why |
|---|---|---|
| `AChangeIsFinishedWhateverItCosts`, `ALargeFleetReplacesItsHeirsAtOnce`, `LabsStillGetTheCopiesAfterALongNight` | One vouch after all reboot. The first two also demand that the lists are replaced | Rebooted keepers have no vote |
| `ATermOfPowerCutsStopsNoPut` | The operator vouches when asked | Its cuts do not wait for each other |
| `AVouchCoversTheRestartsBeforeItAndNoneAfter`, `AVouchBehindACutNamesWhomItMisses…` | Before the vouch, puts are refused with its command | Puts wait for it too |
| `APowerCutAndAWriteOffLeaveAGap…` | Both orders are played, and the vouch alone brings 404s | One dead machine is no quorum |
| `WithoutAMarginEachRefusalGivesTheCommandThatEndsIt` | The vouch's command after a power cut, and the write-off's after deaths | The same |
| `AWriteOffWaitsForTheWordOfThoseThatAnswer` | No gap after restarts, and a write-off's after reboots | To name a rebooted machine says that it was restored |
| `AWriteOffEndsTheWaitForCampusesThatAreAway` | The last campus takes puts with no order. A write-off of the second to close leaves a gap | No list names keepers as away, so a list of two campuses is not spread |
| Stories that close labs beside laptops | Where only two campuses were left, puts in place of 404s while the second is closed | The same |
| `AnHeirTellsOfItsHandOffAtOnce`, `PutsAreBackAsSoonAsTheHeirsHaveHeardTheirWitnesses` | `PutsAreBackAtOnceAfterAVouchForTwoPowerCuts` | They count from the vouch |
| `ClonesOfFourKeepersOfSixAreJudgedAsTwoLiveSides` | The clones take no put | No excuse is left |
| `NoListThatARogueLeaderMakesOutlastsIt`, the two of forged gaps, `ACalmIsNotOverWhileSomeListIsStuck` | The same lists and gaps, made with a fixed quorum, a stand-in, or two deaths of three | Their fields are gone |
| `ADrainThatLeavesThreeKeepersEndsAfterDisksHaveFailed` | That storm's faults, on ten seeds | It played one seed, which had become another storm |
| `FarPartnersAreMissedWhileGossipFillsTheCeiling` | Chosen ids | It panicked if no holder happened to be far from the rest |
| `TheLastVouchWaitsForTheDrillsCutToHeal` | A reboot makes the vouch needed | The calm vouches only when asked |

## Known issues that became plain stories

"Fails" was seen by running the new story on cf50dd8, where it ends in a false 404.

| Issue | Story | At cf50dd8 |
|---|---|---|
| 5 | `KeepersRestoredToWhenTheyWereAloneTakeNoPuts` (also on one campus), `ACampusThatAllOthersHadLeft…` | Fails |
| 6 | `AKeeperThatWasGivenUpAndARestoredCampusTakeNoPuts` | Fails |
| 7 | `OldDisksThatNobodyCanTellFromNewOnesDenyNothing` | Fails |
| 8 | `OldDisksThatAllHaveNewAddressesDenyNothing` | Fails |
| 9 | `TwoImagesInTurnTakeNoPutWhateverTheClocksSay` | Fails |
| 10 | `ACrashLoopHidesNoRestore` | Fails |
| 11 | `AFewOldDisksAmongManyDenyNothing`, with the witness gone | Fails |
| 12 | `OldDisksDenyNothingThoughManyOthersCameBetween` | Fails |
| The night | `ACampusThatIsRestoredFromTheBackupOfANight…`, with laptops 15, 30 and 60 s apart | Fails at 30 and 60 s |
| 21, 25, 27, 49 | The same tests without their marks; 25 plays both ways | Were marked |
| 29 | `AWriteOffOfRestoredKeepersLeavesNoGapThatAsksInVainForAVouch` | Stops earlier than the storm did, in a doubt |
| 62 | `TheLastVouchDemandsNo404sOfListsThatNeedAnOrder` | Was marked |
| Limits 4, 7, 13 | `AWriteOffOfKeepersBeyondACut…`, `AVouchForRestoredDisks…` and the two `ARogueKeeper…MisleadsOnlyItsSideUntilItHeals` | They test what holds |

## Deleted

| Tests | Why |
|---|---|
| All other tests of `witness_stories_test.go`, `AWitnessRemembersAcrossARestart`, `ALaterRestartMakesNoRollbackWitnessed` | They varied how a witness is heard. `restore_stories_test.go` has what they did to the disks, and needs no witness |
| `TheJudgeFailsAGapAmongSpreadKeepersThatAllReturned`, `TheJudgeFailsAGapThatOneLaptopBrings` | The contract allows those gaps |
| `OneRestingLaptopStaysAsTheSecondCampus`, `ALaptopThatRestsJustAsALabDies…` | That rule is deleted |
| The four of write-offs from before or after the upgrade, `LaptopsThatMissedTheUpgradeAreNotWaitedFor` | Old formats no longer reach the protocol |

## The judge's own tests, and the trials

| Test | Now |
|---|---|
| The scenes with a witness, `AWitnessSeesOnlyWhatCameBeforeTheSending`, `ASecondRollbackCounts…` | Deleted. Every rollback with no vouch is condemned, and five new scenes come near to an untrue vouch without having one |
| Scenes excused as old disks | Excused only with a vouch |
| `AGapIsCondemnedThatNothingExplains`, `AMarginOfThreeMustBear…` | The reboot of all spread keepers explains a gap, and is borne after a vouch. Restarts explain none. Three dead beside a restart are no longer a case that need not be borne |
| `ASmallProposalExcusesAnOrder…` | With dead machines in place of withheld votes |
| The trials' lost fifth; `shocks`; `lab-restart` | A reboot; a reboot and one vouch; a restart, with `lab-reboot` beside it |
| `EveryTrialKeepsItsPromisesInASmallFleet` | One seed may pass a shortfall's bound by a quarter. `TheMedianOfEveryShortfallIsWithinItsBound` holds three seeds' median to the same bounds as before |
| `UpkeepStaysUnderItsLimitThroughPowerCuts` | It had to fail, by any amount. It may now reach 5,500 B/s |
| The plants about witnesses, and gaps after a restart | Eight plants in the new rule |
