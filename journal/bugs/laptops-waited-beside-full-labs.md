# Laptops waited five minutes beside labs that were full

**How it showed** (simulated). Storm 212, at 22553269. Five of 15 labs are destroyed, and nine of the other ten are full. Puts were refused for over 150 s, although five laptops had room.

**Cause.** While six labs are left, a laptop gives the missing ones five minutes to return before it stores, since drafting every laptop costs more than most cuts. That took for granted that the six can take puts.

**Fix.** It waits so long only if three keepers in its view have room. Otherwise it waits 15 s, as it does beside three to five labs.
Twelve labs or more that are all full still draft nobody: the operator must add disks.

**Test.** `TestALaptopWaitsMinutesForLostLabsOnlyIfTheRestHaveRoom`.
