# A running node never used the `--join` list of a renewal

**How it showed.** The operator corrected the authority's `--join`. A running node renewed ten times and still knocked only at the dead address. Found by an independent check of the operator's tools.

**Cause.** Only the certificate was passed on to the running node.

**Fix.** The list is passed on too, unless the node has a `--join` of its own.

**Cost.** None.

**Test.** `TestARunningNodeTakesUpANewJoinList`.
