# L7: copies on hung volumes counted as live

**How it showed.** Found by an independent review of 7103b56. Two holders of a blob lost their volumes, as with a hard NFS mount, and their processes ran on. The blob stayed at two copies that could be read.

**Cause.** Only the journal decided whether a keeper was well, and an idle keeper writes nothing. Its heartbeats come from memory.

**Fix.** A node rests while any read of its disk has been under way for 10 s. It is then no keeper, so its partners count its copies as down and mend what is at risk.
The scrub reads a copy every 30 s at least, so an idle node finds out too. A frozen volume still reads, and its copies still count.

**Cost.** One file that hangs for ever keeps its machine resting, and machines that share a hung volume all rest until it answers. No format or message changes.

**Test.** `TestCopiesOnVolumesThatNeverAnswerAreReplaced`.
