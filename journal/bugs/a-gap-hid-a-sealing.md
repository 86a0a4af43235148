# A gap hid a sealing

**Who found it.** An independent test of [the first fix](../decisions/the-record-says-who-reads.md), on real processes.

**How it showed.** A lecturer sealed a paper and removed a reader. That record's keepers were destroyed and written off. Her assistant published a correction with no flags, and the old list read it. ff820281 had refused.

**Cause.** To let exams open in a gap, I had dropped the gap's doubt for every command.

**Fix.** If the newest record in reach is from before the gap, new files need `--readers`, and go out sealed. Files that the course has had go by that record. A record that only carries the old readers over says so, or a change of title would end the doubt.
A node that signed that record itself goes on, if the course has no assistant.

**Still open.** A second machine with the same credential is invisible to that node. To doubt there too would close it, and would make every lecturer in a gap give the list and open the course again, though publishing is promised to go on.

**Cost.** One more small file is synced for each record of a restricted course. In the gap after reboots the doubt lasts until the vouch.

The property test's model had said that `publish` with no list must work in a gap. As its author proposed, it now lets the first publication after a write-off be refused without a list, or be sealed. `course open` must still work.

**Test.** `TestAGapThatHidesTheNewestRecordOpensNothing`, `TestNewFilesGoByNoRecordThatAGapMayHaveSuperseded`, `TestTheOnlyPublisherGoesOnInAGap`. Marked as open: `TestAGapHidesNoSealingByASecondMachineWithTheSameCredential`.
