# Dead disks counted as copies

**Found by** an independent test of suspected losses, on real processes.

**How it showed.** The store volumes of a blob's four holders hung, and each node reported `disk`. A get said 503, but `where` listed all four, `check` said "It is sound", and `git lfs prune --verify-remote` deleted the lecturer's copy, the last that could be read.
With one such disk, `ok-to-stop --for-good` approved wiping the other three holders.

**Cause.** Five places each had their own idea of whether a node's copy counts, and most answered from the inventory in memory. One flag, `Resting`, stood both for a battery and for a dead disk.

**Fix.**

- `Role.CopiesCount` is the one definition, and the holder applies it. A node whose copies do not count answers no heartbeat and repairs nothing, so its partners treat it as switched off. Before, a laptop's dead disk counted as a live copy that was leaving.
- `Where` has each holder hash its copy. `check`, Git LFS, a repeated `publish` and a drain's search for vanished files all count through it. So rot, a deleted file and a hang that the node has yet to notice are covered too.
- LFS asked only after a large object's manifest and hint, and could prove the bytes from its own cache. It now asks after every part.
- A hung disk no longer counts as downtime, which used to demote a lab for days.

**Cost** (not measured). Each `where` hashes up to four copies, at most 256 MiB/s for each asker on each holder. `git lfs pull` asks as prune does, so it pays one `where` for each part, and waits for repair while any part has under three copies.
The request has one new flag. Older keepers ignore it, and answer from memory until they are upgraded.

**Tests.** `TestWhereListsOnlyCopiesThatCanBeRead`, `TestRepairDoesNotCountTheDeadDisksOfLaptops`, `TestNoMachineMayStopOnACopyThatIsOnADeadDisk`, `TestAFileIsSafeOnlyIfEveryPartHasItsCopies`.
