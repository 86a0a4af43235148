# `authority lost` called a blob lost whose holder was only off

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The command said "lost", and advised a takedown, which erased the sound copy when its machine came back. That happened if the holders had once been restored and written off, or if three were wiped while the fourth was off. Stores that were not mounted gave the same.

**Cause.** The audit took a machine that was ever written off for gone, and waited only for the holders that the record names. A put's record names three of four.

**Fix.** `placement.IsGivenUp` is the one rule: a write-off stands unless the machine has been heard since. Partners call it as soon as the order comes.
A blob is "out of reach" while any lab is silent that a holder of its arc misses, and a lab is now missed until it returns, drains or is given up. Before, partners forgot it after 13 hours, and `health` after a week.
A node that has lost nearly all of its files at once names them to the audit, and those are out of reach too. `where`, and so `check`, say "lost" only if no keeper of the key is silent.

Recording the fourth holder would have doubled the records that every put sends to 24 keepers.

**Cost** (not measured). A lab that was thrown away must be written off, or it counts as down for ever, and losses near it read "out of reach". It gets a heartbeat every ten minutes from each partner.

**What it does not cover.** A fourth copy on a laptop that is off and that the record omits, and a store that is still not mounted at a later start, once repair has put an eighth as many files beneath it. The command's advice now tells the operator to look for such disks.

**Tests.** `TestABlobIsLostOnlyIfNoDiskCanBringItBack`, `TestABlobIsNotLostWhileAHolderThatItsRecordOmitsIsOff`.
