# A node whose disk is full opens no new edition by name

**How it shows.** With its disk full, a node reads everything by key, and says 503 for a name that it has not served, or that has a new edition. Found by an independent check of the clients and connectors.

**Cause.** It syncs each edition before it serves it, so that it never serves an older one afterwards.

**Why it is open.** To serve from memory would break that promise after a restart, which is a wrong answer in place of a 503. Room that is set aside beforehand would help on a full disk, and not on a read-only one. That has not been tried.

**Test.** `TestANameOpensOnADiskThatTakesNoWrites`, which is marked as expected to fail.

**Since then.** Fixed in 49c6de54. The test passes unmarked.
