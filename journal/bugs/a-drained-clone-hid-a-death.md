# A drained clone hid the original's death

**Found by** an independent test of the operator's tools, on real processes of ff820281 (5 runs of 5).

**How it showed.** A second machine ran with a lab's credential, and the operator retired it with `drain`. The original died 75 s later. `health` said "All is well", and `write-off` without ids named nobody.

**Cause.** A machine that has drained tells the keepers that it has no copies, so that they do not miss it. They file that under its id, which for a clone is the original's. Only a change of the view took it back.

**Fix.** A clone that is set aside gives no such word (`health/labs.go`). Its drain ends without it.

Two rules for the keepers were weighed, and not built. To refuse the word while the id is in the view would hold a true drain up for ten seconds whenever a view lags, and a clone's for ever.
To compare addresses would lose the word of a lab whose datagrams leave by another address than the one that it is dialled at.

**Cost.** None. A clone that still runs ff820281 has the bug. The drain of a clone that does not end, which the same test saw on real processes, is not traced.

**Test.** `TestALabIsMissedThoughItsCloneHasDrained` (simulated).
