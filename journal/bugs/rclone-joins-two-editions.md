# rclone joined two editions of a file

**How it showed.** A node restarted during `rclone copy` of a course by name, just after a new edition. rclone exited 0, with a file that began as the first edition's and ended as the second's. Found by an independent check of the clients.

**Cause.** rclone resumes with `Range` and no `If-Range`, and checks no sum that a course has. Each answer was right for its request.

**What was done.** The manual's command now has rclone start a broken download again, and use one stream. It costs the bytes that it had.

**Still open** for any other command line. The request is the same as a player's seek, and a node that has restarted does not know what was begun. To refuse such ranges of every file that has ever changed would break mounts and players.

**Tests.** `TestRcloneAsTheManualRunsItJoinsNoTwoEditions`, and the expected failure `TestRcloneThatResumesJoinsNoTwoEditions`.

**Since then.** The marked test passes unmarked.
