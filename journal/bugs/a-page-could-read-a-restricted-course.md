# Another course's page could read a restricted course

**Found by** an independent reading, and shown on real processes.

**How it showed.** Any publisher could give a course of its own the key of another's restricted edition. A reader's node then served the plaintext under that name.
A page may read every edition under its own name, so a page whose scripts that reader had allowed could have sent it all away. The test shows the first step; no browser was run.

**Cause.** An opener names its course, but only publishers checked that.

**Fix.** What is asked for by name opens only if its opener has that name. Unlocked editions are remembered by name too.

**Test.** `TestARestrictedEditionOpensUnderNoOtherCoursesName`.
