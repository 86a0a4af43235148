# A damaged inode stopped a node

**How it showed.** An independent test of the operator's tools cleared one inode on ext4. Under `orders`, `api-token`, `format`, `lock` or `journal`, the node exited at every start, and served none of its copies.

**Cause.** EUCLEAN did not count as damage, and damage was allowed for only in reading a file, not in opening or replacing it.

**Fix.** It counts, and the node does without such a file. In place of its lock's file it locks the folder.

**Limits.** The name cannot be used again until `fsck` has run. Without its journal the node has no vote meanwhile, and without `api-token` only its own user may change anything.

**Test.** `TestADamagedInodeStopsNoNode`. The lock and the token were only tried on a real disk.
