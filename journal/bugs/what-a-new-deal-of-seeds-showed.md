# What a new deal of the seeds showed (open)

When every node began to ask several campuses whether they can dial it, all simulated runs changed, and three tests failed. One is fixed: see [the drained labs](drained-labs-were-missed.md). Each other is marked with its symptom, and keeps its limits and its seed.

| Test | Symptom | Seeds that fail now | At eae2c03a |
|---|---|---|---|
| `TestRepairKeepsUpStraightAfterGrowth` | Partitions are still in doubt 75 s after the last repair. | 2 of 10 | 3 of 10 |
| `TestALaptopListsNoDrainedMachineAsMissing` | One laptop lists the drained lab. | 1 of 20 | 1 of 20 |
| The trial `searches` | Its cold start takes 5,035 B/s. | 2 of 9 | Not measured |

The first failed on 31 seeds of 40 at 51aabf68, and on 4 of 20 after [votes ceased to wait for the ceiling](../decisions/votes-before-the-ceiling.md), but not on its own, so it is now judged on many.

`TestUpkeepStaysUnderItsLimitAsSeventyGuestsComeByTCP` began to pass, and we took its mark off too soon. The simulator's new IPv6 had swallowed the guests' stand-in addresses, so none joined. That is mended, the test now demands that all are ready, and it is marked again.

Storm 100000028 ends with a node that still takes 5,082 B/s. Its [views never agreed on an address](views-never-agreed-on-an-address.md).
