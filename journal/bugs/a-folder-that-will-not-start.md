# `doctor` did not see why a folder was refused, and a read-only one does not start

**How it showed.** For a folder of a newer format or of another network, `doctor` called the disk good. And a node that was stopped could neither serve nor drain a folder that had turned read-only. Found by an independent check of the operator's tools, on real processes.

**Cause.** `doctor` read neither `format` nor `network`. A start must take the folder's lock, and sync the journal before it vouches for what that holds.

**Fix.** `doctor` makes the same two checks as a start.

**Still open.** A read-only folder does not start. Nothing is lost, and a copy of it on a sound disk starts. No fix was tried, since it would be a new way to run a node, without a lock or a journal.

**Tests.** Two rows of `TestEachTroubleShowsInItsOwnCheckAlone`. `TestANodeStartsFromAFolderThatHasTurnedReadOnly` is expected to fail.

**Since then.** A read-only folder [starts](a-bad-sector-stopped-a-node.md), and the test passes unmarked.
