# Unmounted stores passed for lost

**How it showed.** An independent test unmounted the stores that held a course's newest record. Gets said "lost", so a publish from a new laptop signed past that record and undid a withdrawal.

**Cause.** A holder whose volume was away answered as one whose copy had rotted.

**Fix.** It answers that it has a copy which it cannot offer, while its volume is unmounted or the copy has yet to come from a former folder. The store tells that from the mount, so deleted files and fresh disks still give "lost". No message has changed, and simulated hosts have no mounts.

A second test got past that with volumes that fail while still mounted. So a file that cannot be read now counts as out of reach too, until it is read or is gone.

**Cost.** If every holder's disk has gone for good, such a publish waits until they have new disks or are restarted. Two short locks for each answer without a copy, not measured.

**Limits.** Only Linux tells, and [a restart forgets it](a-restart-forgets-a-missing-volume.md).

**Tests.** `TestABlobIsNotLostWhileItsStoresAreOnlyUnmounted` and `TestACopyThatCannotBeReadIsAwayUntilItsFileIsGone`.
