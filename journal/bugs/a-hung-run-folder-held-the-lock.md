# A run folder that hung would have stopped the node

**How it showed.** By reading, in a search for disk work that goes round the watchdog. The run note is written under the node's lock after each sync. That is harmless in memory, but on macOS, on Windows or with `--run-dir` the folder may have a disk.
And a note that could be neither written nor erased cost the vote for as long as that lasted.

**Fix.** A folder that has a disk is waited for once, for three seconds. If the old note may still be there, the node replaces the note's anchor in its data folder, so that the note proves nothing, and votes again. It writes a note under the new anchor once the folder answers.

**Cost.** One hand-over for each sync, where the folder has a disk. A start before the folder is back counts as a reboot, as the contract says.

**Test.** `TestARunFolderThatHangsCostsNeitherTheNodeNorItsVote` in `internal/node`.
