# A renewal overwrote a newer credential

**How it showed.** After `join --replace` beside a running node, that node's next renewal wrote the old credential over the new one, whose private key was then gone. Found by an independent check of the operator's tools.

**Cause.** A renewal saved over whatever was at the path.

**Fix.** It leaves another member's credential alone, goes on renewing in memory, and logs that the node should be restarted. `doctor` says so too.

**Cost.** None.

**Test.** `TestARenewalSparesANewerCredential`.
