# A store on a volume of its own was measured by the wrong disk

**How it showed.** A store on a volume of 530 MiB filled it beyond the 512 MiB that it should leave, and `doctor` said that 126 GiB were free. Found by an independent check of the operator's tools, on real processes.

**Cause.** Free room was always asked of the data folder's root.

**Fix.** The store, the cache and the spool each ask about their own folder. `doctor` gives the lesser of the root's and the store's.

**Cost.** None. No format or protocol changes.

**Tests.** `TestAStoreIsMeasuredByItsOwnVolume`.
