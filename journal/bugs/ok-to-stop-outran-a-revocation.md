# `ok-to-stop` outran a revocation

**How it showed.** During [the fix for quick revocations](revoking-keepers-in-quick-succession.md) it said "safe" a tenth of a second after one, when it was not.

**Cause,** by reading. Each machine that is to stop judges by who answers it. Until it has the order, a revoked member does. The question does not say which orders the asker has.

**Fix.** The question carries the sum of the ids that the asker knows to be revoked. A machine with another sum answers that things are still changing, and the command asks again.

**Cost.** Eight bytes, once anybody has been revoked. A machine of v0.3.0 passes over them.

**Test.** `TestNoMachineMayStopOnACopyWhoseHolderHasJustBeenRevoked`. It stands in for the order by having only the asker refuse the member.
