# A withdrawal uncovers earlier reboots (no safe fix exists)

**Found by** an independent test of the core, on real processes.

**How it showed.** All labs lost power under a standing vouch, and came back. The operator withdrew it some 7 s after the boot, with exit status 0. After 85 s no lab had its votes, and 65 to 100% of absent keys lay in a gap (measured). The error asked for a plain vouch.

**Cause,** by reading. A standing vouch is a flag that is read when votes are counted (`quorum.Orders.Standing`). Nothing remembers which runs it has covered, so those that have yet to join a new list lose their votes with it.

**Why no fix is safe.** Take two histories. In the first, all labs lose power. In the second, they take some puts and are then restored to disks from before those. In both the operator withdraws the standing vouch as they start, which is true to the manual.
Every disk, message and order is the same in both, so the nodes must do the same. If they count those runs, they deny acknowledged blobs in the second, on the strength of a vouch that they know to be withdrawn. If they do not, the first has a gap until a plain vouch.
Only the operator knows which it was, and the plain vouch is how they say so.

**The attempt.** We had the withdrawal give a plain vouch for the runs that were covered. In the second history it turned the gap into false 404s, on eight seeds of eight (simulated).

**Tests.** `TestAWithdrawalJustAfterAPowerCutNeedsOnlyAVouch` plays the first, and `TestAWithdrawalJustAfterARestorePreventsFalse404s` the second and the attempt. They replace a marked test that demanded no gap in the first.
