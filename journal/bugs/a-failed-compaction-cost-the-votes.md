# A journal that could not be compacted cost the votes

**How it showed.** While the draft of a new journal could not be made, every sync failed, though the old journal took writes. Among three labs, 404s and publishing stopped. Shown by an independent test of the limits.

**Cause.** A rewrite gave the old file up before the new one existed. And any failed sync called for a rewrite, so one passing error on a disk with no room for a second journal had the same effect.
By reading: a large draft was synced all at once, which on a slow disk outlasts the ten seconds after which a sync counts as failed, and so called for another rewrite.

**Fix.** `Journal.Compact` keeps both until the new file is in place, and goes on with the old one after any failure before the rename. Only a snapshot that says something else than the log, as after damage, must still be written.
The record that counts the log goes to both files, or a restart would look like an older disk. A draft is synced every 4 MiB. The file of orders is compacted in the same way.

**Cost.** The journal grows meanwhile, and the node logs that. The next try comes when it has grown by its own size again.

**Tests.** `compact_test.go` in `internal/disk/journal` and in `internal/storage/wal`.
