# Two labs that were revoked together advised a write-off

**Found by** an independent test of the operator's tools, on real processes. It is a hole in [an earlier fix](a-revoked-lab-advised-a-write-off.md).

**Cause.** A node believed the others' refusals only after four seconds of silence. Two that lacked each other's revocation went on talking.

**Fix.** It also believes that it is revoked while it misses more keepers than it sees. A welcome from any peer clears the refusals, so the advice can come back until the next one.

**Test.** `TestTwoLabsThatWereRevokedAsleepSaySo`, on real processes. It failed three times of three without the fix, and the finder's script passes. A first form restarted the two at new addresses, where they seldom met. A second took one look, and passed without the fix.

**A wrong guess.** At first any refusal counted. A node of another network took a dead keeper's port, and the survivor of a mass failure then refused the write-off. `TestAWriteOffEndsTheDoubtAboutAbsentKeys` failed so once, by chance. No test forces that.
