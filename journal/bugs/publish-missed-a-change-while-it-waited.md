# `publish` missed a change made while it waited for the network

**How it showed.** A lecturer deleted the answers while `publish` waited for the network. It then exited 0, and students read them. Found by an independent test of the commands.

**Cause.** The second reading began once the last blob was queued, which for a small folder is before any has been sent. A single file was read again through its open handle, which outlives its name.

**Fix.** The second reading waits for every put but the root's, and opens a single file anew. Names, sizes and dates are compared again after the root's put, and before each attempt to name the edition. A blob that was already queued still goes out, and opens by its own sum; no name leads to it.

**Cost.** The second reading no longer overlaps the last puts, and the tree is listed twice more. Not measured.

**Test.** `TestAChangeWhileThePutsWaitFailsThePublication`.
