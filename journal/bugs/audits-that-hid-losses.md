# Puts, and emptied leaders, hid lost blobs

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With one of 60,000 blobs lost and 300 puts a second, `health` exited 0 in 13 calls of 35. And just after emptied keepers had returned, `authority lost` left out up to 69 of 266 blobs, and exited 0.

**Cause.** Puts under way make every part of an arc differ from its records, so the audit's twelve rounds ran out. It then subtracted the counts, in which each new blob cancels a lost one, and claimed the whole arc. An emptied leader answered from the records that it did not have yet.

**Fix.** An arc that was only estimated counts as not audited, so the verdict is "incomplete". To still give a plain yes under load, the audit compares up to 4,096 keys in a round where much differs, and may take 64 rounds in the same four seconds. A leader names losses only once it has the partitions' histories, which come after their records.

Leaving young keys out of both sides was weighed. Holders disagree on which keys are young, and a fourth copy can come much later than the other three.

**Cost** (reckoned). Under heavy puts an audit sends 8 bytes for each copy, or about 1 MB to a leader of 33,000 blobs. A calm one sends what it did. The quota now lets a keeper draw 160 KB/s of tags from another, where it was 47.

**Tests.** `TestPutsNeitherHideALossNorRaiseAnAlarm`, `TestAnEmptiedLeaderNamesNoLossesUntilItHasTheRecords`.
