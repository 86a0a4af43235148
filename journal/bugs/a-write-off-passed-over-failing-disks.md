# A write-off passed over keepers with failing disks

**How it showed** (measured, on real processes, by an independent test of [the roll call](../decisions/the-gap-comes-first.md)). The disks of four keepers of five refused writes. The command named them, and replaced their quorum, though none could store the order.
Once they were mended and restarted behind a cut, they denied 16 of 16 blobs. If they were left running instead, most puts stayed refused, and the command had warned of nothing.

**Cause.** The first roll reports a failing disk like an emptied one, so the command let their names account for them. But an emptied disk has lost its votes, and a failing one has not.

**Fix.** They count as running, so they must show the gap, which they cannot. The command lists them, and says to mend their disks, or to stop them for good and give the order again.

**Cost.** Puts wait until the operator has done one or the other. Why they had stayed refused after the replacement was not traced, since that is no longer signed. To spare the wait, such a node would have to give up its run note, and say so in its statement.

**Test.** `TestAWriteOffReplacesNoKeepersThatRunOnFailingDisks`.
