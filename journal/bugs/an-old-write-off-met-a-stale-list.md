# An old write-off let a stale keeper fork the history

**How it showed** (measured, on real processes, by an independent test of the votes). One of three keepers is stopped, 27 labs take over, and the other two die and are written off, with everybody else in reach.
Much later the stopped one starts in a cut-off campus, beside two laptops. They took puts, which the 27 denied.

**Cause.** A write-off stood in for its machines in any list that was older than it, for ever. To the stale keeper its first list had just lost its quorum.

**Fix.** That is now [a separate order](../decisions/the-gap-comes-first.md), which is signed only where a quorum is lost when the command runs. Here none was. [The cost](a-true-write-off-behind-a-cut.md) is that of the same fix.

**Test.** `TestAnOldWriteOffThatMeetsAStaleListDeniesNothing`.
