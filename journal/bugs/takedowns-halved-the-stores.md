# Takedowns halved the stores

**Found by** an independent test of repair, on real processes.

**How it showed.** After 180 blobs had been taken down, four equal labs refused every put at 50% full, for good. Without the takedown they reached 94%.

**Cause.** It came with [the measured reserve](fourth-copies-keep-third-ones-out.md). The record of a blob that is taken down stays, and each passed for a blob that the store lacks. Among four, every pair shares all of a store.

**Fix.** Those records are left out. And four keepers keep only 5%, since two crashes leave them no machine for a third copy.

**What is left.** The records of lost blobs still count. Among five equal labs they can, by reckoning, move the limit for puts from 76% to 67%, and among six or more not at all.

**Test.** `TestTakedownsLeaveTheirRoomToNewBlobs`.
