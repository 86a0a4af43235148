# A lab without its disk said that it was empty

**Found** by an independent test of the fixes for disks and drains, on real processes. A drain rightly waited for a disk that was away. But `health` stopped missing the lab, `authority lost` called its last copies lost, and its campus was approved for wiping.

**Cause.** The drain's end, the lab's word to the keepers and its answer to an audit each had their own test for "empty". The last two asked only the inventory.

**Fix.** All three use `health.IsEmpty`, which also asks the host about missing disks and files.

**Test.** `TestALabWhoseDiskIsAwayDoesNotSayThatItIsEmpty`.
