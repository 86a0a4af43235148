# A note that could not be erased passed a backup off as a restart

**How it showed** (measured, on real processes under load, at 600d999). Four labs were stopped and backed up. They ran with read-only run folders, were truly vouched for, and took puts.
Then the folders became writable, and the backups were put back. All four said `start=restart`. There were 280 false 404s, and edition 1 was confirmed after edition 11.

**Cause.** A process that lost the use of its note while it ran stopped voting. One that could not open it at all tried once to delete it, ignored the failure, and voted.
The old note still matched the backup exactly.

**Fix.** Until that note is erased no sync counts, so the node serves its copies and has no vote. It tries again at every sync. A note of another account's does not count, since anybody could plant one, and nor does one that a clone has locked.
To refuse the start would have cost the node's copies too. To mark the log instead cannot work, since the restore takes the mark away.

**What is left.** A process that cannot see the note, as with another `--run-dir`, cannot erase it. The manual says to give the same folder at every start.

**Test.** `TestNoSyncCountsWhileAnEarlierNoteCannotBeErased`.
