# W3: a witness in reach was not heard

**How it showed.** Found by an independent review of 7103b56. Every lab machine was restored from an image, while the laptop that had put the blobs stayed up and in reach.
All blobs got 404, at the laptop too.

**Causes.** There were two.

- A restarted keeper greeted others once, and spoke for its former run two seconds later. But a node that has just started, or has been alone, hears no storage messages until it has caught up with the orders.
- A witness held one stamp of each keeper, the latest. A run on an empty disk, before the restore, replaced the proof with a stamp that the old disk could not check.
  So could, by reading, a repeated message with an older stamp, a new run's first stamp, which says that nothing is synced, or a lost reply.

**Fix.** The keeper greets until six seconds after its first answer, counted in its own beats, so that a pause does not count. It is no heir before that. See also [W12](w12-a-lone-witness.md).
A witness holds the furthest stamp of each run, up to four, and shows them all. It drops one only when the keeper has answered that its own stamps now prove as much, which a run on another disk never can.

**Cost.** One byte in every storage message, and about 13 more to a keeper whose disk was replaced. The `stamps` file of 7103b56 is read as it is.
After a restart of most keepers, 404s come back four seconds later than they did.

**Tests.** `TestAWitnessInReachIsHeardBeforeAnyAnswer` and `TestRunsOnAnEmptyDiskTakeNoProofFromAWitness` in `internal/sim/storm`. Both fail without the fix, and pass on 30 seeds with it (simulated).

**Replaced disks pushed a proof out,** found by an independent check. Each leaves a stamp for good, the one that had got least far was dropped, and a later start counts as further. Three disks that were each started twice did it on 4 seeds of 4 (simulated).
A witness now holds twelve, and never drops the earliest. Every message still shows the latest four, and a witness's greeting shows all, which is up to 230 bytes more for a keeper with so many disks.
The tests are `TestThreeReplacedDisksTakeNoProofFromAWitness` and `TestThirteenReplacedDisksTakeNoProofFromAWitness`.

**Still open.** Any of a keeper's former disks may come back, and a witness's table must have a bound, so some number of them will always do it. It now takes thirteen, of which the restored one is not the first.
`TestAWitnessKeepsTheStampOfASecondDiskThroughElevenMore` is expected to fail, and [a further attempt failed](the-bounds-of-a-witness.md#a-witness-forgets).

**Since then.** The witnesses were deleted in 37967f77, for [the rule for reboots](../decisions/heirs-need-a-vouch.md).
