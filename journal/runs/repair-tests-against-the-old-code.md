# The new tests of repair, against the code before their fixes

Some tests that were added to repair, placement and the put's transfer after a62d44f had never been seen to fail. Each of these was run at its own commit, with that commit's fix taken out. All failed, so none needed mending.

| Fix | Tests |
|---|---|
| c04543b | `TestAUsualNightMovesNothingAndLeavesThreeCopiesAwake`, `TestTheLossOfTwoCampusesAtClosingTimeIsRepaired`, `TestTheLossOfTwoCampusesIsRepairedWhereEveryCampusCloses`, `TestABlobNeedsThreeCopiesThatAreAwake`, `TestFourCopiesDoByDayWhereverMachinesStayOn` |
| 0e70eb8 | `TestAFileThatIsBeingPutBackIsLeftAloneAndThenSynced`, `TestADeletionRestsOnNoOldVouch`, `TestADrainWaitsForFilesWhoseVolumeIsAway` |
| 5601d0b, 2501241 | `TestARewriteOfTheLogKeepsTheCopiesOfAStoreThatIsAway` |
| 244d407 | `TestACopyThatOnlyDripsHoldsUpNoOther` |
| f3b44ab | `TestARepairWaitsForASlowDiskToOpenTheLargestBody` |
| 9866a96 | `TestRepairsOnTheSlowestCableWasteLittle` |
| 0b987d0 | `TestOnePublisherCannotNameTheHoldersOfAnothersPut` |
| 3565be2 | `TestAPutThatIsTriedAgainWaitsForNoRepairOfItsOwn` |
| 09dd4b9 | `TestAThrottledReaderOnASlowLinkGetsALargeBlob` |
| b63ae41 | `TestEightPutsAtOnceAreTakenOverASlowUplink`, and `TestFortyLargePutsShareASlowUplink`, which came later |
| ab66ad0 | `TestASmallerPutWaitsForNoLargeOnes` |
