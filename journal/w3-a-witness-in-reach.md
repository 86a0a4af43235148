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

**Still open.** Replaced disks can push a proof out, since the stamp that has got least far is dropped, and a later start counts as further. Three disks that were each started twice do it on 4 seeds of 4.
Two such disks do not, and nor do four that were started once (simulated). `TestThreeReplacedDisksTakeNoProofFromAWitness` is expected to fail.
