# The write-off of a newcomer ended all 404s

**How it showed** (measured, on real processes, by an independent test of the votes). Five keepers are stopped, and four labs are installed meanwhile. One of those dies at once, and is written off.
When the five were back, every absent key lay in a gap for ever.

**Cause.** A leader with no history guessed whether an order had given that history up: it had, if a machine that it named had been in view for under 20 seconds, too few to bring one.

**Fix.** The guess is deleted, with its bookkeeping. A history starts afresh only on [an order that says so](../decisions/the-gap-comes-first.md), which the command signs once every machine that may store has answered without one, or is named.
The leader must have a voter that answered, and ten minutes end the order's force. Those limits only spare a needless fork, for the partition has its gap by then.
A write-off of a bystander now does start afresh where every disk was emptied and every machine answers. The history is then really lost.

**Test.** `TestAWriteOffOfANewcomerLeavesNoGapWhileTheKeepersAreOnlyStopped`.
