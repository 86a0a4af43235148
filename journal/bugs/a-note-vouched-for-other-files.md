# A run note passed a restored folder off as a restart

**How it showed.** An independent test on real processes got 404 for 16 of 16 acknowledged blobs, and an old edition confirmed, in three ways. Labs were backed up, ran with another run folder, or with one that they could not enter, and were restored. Or data and note were put back together.

**Cause.** The note named only the log's contents. A run that could not reach the note left it in place, and it then matched the backup.

**Fix.** Each new run replaces the empty file `journal.run`, and the note's checksum covers that file's inode and birth. A restart keeps the file, so a full disk loses no vote. A node that cannot remove it does not vote.
A note or a `journal.run` that is deleted under a running node is made again.

A folder of v0.3.0 has no such file and its note covers none, so the upgrade is a restart. That one note stays as weak as it was, until a start with its run folder replaces it.

**Cost.** A folder that is copied to another disk now starts as a reboot. Two `stat` and an `open` every two seconds, not measured. The format keeps its number.

**Limits.** A rollback that keeps the boot, the note and the file's identity cannot be told from a restart. The exception is [a snapshot that the kernel reports](a-reported-snapshot-passed-for-a-pause.md).

**Tests.** `TestANoteProvesARestartOnlyOnTheFilesThatItsProcessLeft` and `TestANoteThatWasMovedAwayIsWrittenAgainAndTheOldOneIsVoid`.
