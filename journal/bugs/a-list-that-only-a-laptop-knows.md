# A write-off leaves out emptied keepers whose list only a laptop knows

**How it shows.** Storm 12006388, in a sweep of fresh seeds at 9c462fe. Churn and emptied disks had left no keeper with a history. The operator wrote off the 31 machines that the nodes reported as missing, and 75 s later puts were still refused.

**Cause.** One laptop still had the histories. It was no keeper and no member, and such a node reports only once an order has come (`member.reportTime`). Until then it alone could say who is missing, and it names those that have left its view.
Two members had not: they ran with emptied disks, and the laptop was itself one of them. Only a leader compares disks, and the leaders had no list to compare them with.
The order made the laptop report. The leaders took its lists, which wait for every member that is not written off, and so for those two.

**What ends it.** Five seconds after the order both are reported as missing. With a second order at that moment the storm passes. `authority write-off` looks again just then, if it was given no names, but that was not tried on real processes.
The judge allows a second order only for disks that were proved old meanwhile, so that it cannot hide an incomplete first one, and here it has found one.

**Fix.** A node that has seen most lab machines of one of its lists go reports to the leader by itself, ten seconds after its view is still. The leader then compares the disks before any order.

**Cost.** In a split, a former keeper makes one report a minute to each such leader, until the list is replaced. One that has restarted since the loss has seen nobody go, and still waits for the order.

**Test.** `TestOneWriteOffNamesTheEmptiedKeepersOfAListThatOnlyALaptopKnows`.
