# Sharing with an id of zeros ended the sharing

**How it showed.** `course share NAME 0000000000000000` said that this member may publish, and removed the assistant. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** Zero stands for nobody inside.

**Fix.** The API refuses it.

**Cost.** None.

**Test.** The test of the `course` commands, in `cmd/driftwood/course_test.go`.
