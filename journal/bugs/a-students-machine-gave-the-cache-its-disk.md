# A student's machine gave the cache its spare disk

**How it showed.** An independent test on real processes wrote five days of office hours into the memory of a node that may not store. Its cache limit rose from 2 GiB to 79.

**Cause.** Steady hours alone made a machine a lab.

**Fix.** It must also have the right to store, unless it is given `always-on`.

**Tests.** `TestAMachineThatMayNotStoreIsNoLabHoweverSteady`.
