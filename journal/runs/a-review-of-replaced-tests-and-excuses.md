# A review of the replaced tests and the judge's excuses

The reviewer wrote none of these changes. All runs are simulated. "Caught" means that the test failed with its fix taken out.

| What | Verdict | What was done |
|---|---|---|
| `TestAForgeryThatNobodyCouldJudgeEndsWithItsForger` | Sound. The old form wanted 404s after five reboots of six with no vouch, where the contract has a gap. | Caught in four cases of five, among them the old one. The case of 30 keepers passes without the fix too. |
| `TestOverdueWorkTakesNoMinutePastTheLimit` | It is its original, with the same limits. But it no longer covers work that goes whatever the debt. | `TestNoReportsTakeAMinutePastTheLimitBesideOtherWork` does, and is marked: 5,889 B/s. |
| `TestHoldersThatRunOutOfRoomTogether…`, `TestOverTwelveHoldersAgree…` | As strict on laptops. | Both were caught. |
| `TestNoWorkWaitsForRoomWithoutEnd`, `TestAShortageLongAgoExcusesNoWait` | Lost with `Patience`, though its rules live on in `reconfig`. | Restored there, and caught. The waits of 0, 2, 10 and 40 s hold while there is room to overdraw. With none, vital work too waits 20 s and routine work has no bound, since the limit on upkeep goes first. |
| N12 | The proof holds. The gap is the contract's second kind, and a vouch ends it. | Its advice had no test: `TestAWithdrawalOnceEveryLabHasItsVotesLeavesNoGap`. |
| `judgeGrowth` | Sound. Ten seconds were a withdrawn target, and a fleet of 500 may take five minutes. | Nothing. |
| `checkCopies` | Sound. It spares only the fourth copy of a lab that died as it closed, until that is due back or written off. The manual allows that. | Nothing. |
| `foundedTwice` | Too loose, and [its gap has no proof](../bugs/a-second-founder.md#still-open). | It needs a vouch for the founder's copy itself, and is counted. The gap is a known issue with a marked test. |
| `dismissTheUnjudged` | It hid [a bug that was not listed](../bugs/visitors-probe-from-within-a-border.md#one-member-beyond-the-border). | That is a known issue with a marked test. The rule is as wide as before, since a narrower one failed 2 storms of 160, but it is now counted. |
| `judgeQuorum` | Too loose: any list in a confirmer's memory could pass a put. | That now takes an old disk, and the very process that confirmed. A list that is written while the put lasts counts, as in v0.3.0. |
| 92% of gets in time at 10 Mbit/s | [No promise is broken](../bugs/a-slow-lab-holds-up-its-campus.md#the-fix). | No row. |

## Tests of v0.3.0 that were gone

Seven of its 1,770 test functions were gone, by name. Two are restored above.

| Test | Successor |
|---|---|
| `TestAFounderThatStartsLateBeginsInAGap` | `TestAPreparedFolderThatMayBeACopyTakesNoPutUntilAVouch`. The contract forbids the put that the old one demanded. |
| `TestAWriteOffOfDeadKeepersWhoseSuccessorsAreCutOffLosesNothing` | `…DeniesNothing`, which is stricter. |
| `TestAWriteOffOfRestoredKeepersWhoseSuccessorsAreCutOffMisleadsOnlyUntilItHeals` | `…DeniesNothing`, which is stricter. |
| `TestALaptopThatRebootsJustAfterAWriteOffHasItsVotesInTime` | It replayed a seed that was dealt anew. `TestALaptopThatRebootsWhileLeadersHaveNoRoomHasItsVotesInTime` is its script. |
| `TestOnlyAGapWaitsForAVouchOnceEveryMachineIsBack` | None is needed. It replayed a seed that was dealt anew, in which [the judge had asked too much](../bugs/a-doubt-kept-a-proposal-from-being-outbid.md#a-storm-that-only-looked-the-same). |

## Storms under the narrower judge

The 340 of `make test` passed. Of 200 fresh ones from 90700000, storm 90700175 left 1,036 partitions in doubt, as it does under the old judge at 67d50a5c. It was not traced.
