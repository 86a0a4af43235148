# One bad sector, or a read-only folder, kept a node from starting

**How it showed.** An independent test on real processes put an unreadable block of a real ext4 under `format`, `api-token`, `orders`, `cache` or `spool`. The node exited at every start, so all its copies were out of reach. A read-only folder was known to do the same.

**Cause.** Every error but "not found" was fatal, even for files that a node can do without.

**Fix.** A `format` or a token that gives an I/O error is written again, and such a `cache` or `spool` is renamed and made anew. A journal that cannot be made durable at the start fails every sync until it has been rewritten. So a node on a read-only folder serves its copies, and does not vote.

**Cost.** A renamed directory keeps its room until somebody deletes it.

**Tests.** `TestABadSectorUnderADisposableFileStopsNoNode` and `TestANodeStartsFromAFolderThatHasTurnedReadOnly`. The token was checked only on real processes.
