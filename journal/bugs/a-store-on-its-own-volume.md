# A store on a volume of its own was measured by the wrong disk

**How it showed.** A store on a volume of 530 MiB filled it beyond the 512 MiB that it should leave, and `doctor` said that 126 GiB were free. Found by an independent check of the operator's tools, on real processes.

**Cause.** Free room was always asked of the data folder's root.

**Fix.** The store, the cache and the spool each ask about their own folder. The node's trouble `full` shows that in `doctor`.

**Cost.** None. No format or protocol changes.

**Tests.** `TestAStoreIsMeasuredByItsOwnVolume`.

**Two bugs in the first fix,** which an independent check of it found. `doctor` measured the store's volume too, and hung with it. That is undone. And a volume that failed every call was reported as full.
A directory that cannot be measured now has the room of the data folder, as before, so that a write shows what is wrong (`TestADirectoryThatCannotBeMeasuredHasTheRoomOfItsFolder`).
