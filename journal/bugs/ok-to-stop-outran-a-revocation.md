# `ok-to-stop` can outrun a revocation (open)

**How it showed.** During [the fix for quick revocations](revoking-keepers-in-quick-succession.md) it said "safe" a tenth of a second after one, when it was not.

**Cause,** by reading. Each machine that is to stop judges by who answers it. Until it has the order, a revoked member does. The question does not say which orders the asker has.

**A fix** would have it say so, and the machine wait for those. That changes the protocol, and was not tried. `authority revoke` waits six seconds by itself.

**Test.** `TestNoMachineMayStopOnACopyWhoseHolderHasJustBeenRevoked`, marked. It stands in for the order by having only the asker refuse the member.
