# A run folder that hung would have stopped the node

**How it showed.** By reading, in a search for disk work that goes round the watchdog. The run note is written under the node's lock after each sync. That is harmless in memory, but on macOS, on Windows or with `--run-dir` the folder may have a disk.

**Fix.** A folder that has a disk is waited for once, for three seconds. Until that work ends the node serves, but its syncs fail, so it has no vote.

**A wrong guess, which gave false 404s.** The first fix kept the vote, by replacing the note's anchor in the data folder. An independent test then rolled the data volume back, block for block. That brought the old anchor back, the old note held again, and the labs restarted with votes that they had forgotten (16 runs of 16).
Nothing in the data folder can outdate a note that guards against a rollback of that very folder. So this is the one file whose failure must cost the vote.

**Cost.** One hand-over for each sync, where the folder has a disk.

**Test.** `TestANodeWhoseRunFolderHangsServesButVouchesForNoSyncUntilItIsBack` in `internal/node`.
