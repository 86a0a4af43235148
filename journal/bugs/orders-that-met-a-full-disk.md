# Orders that met a full disk were never saved

**How it showed.** Three labs took no writes for ten seconds, in which a takedown and a revocation came. They obeyed both, and forgot both at their next start. Found by an independent check of the operator's tools, on real processes.

**Cause.** A sync of `orders` that failed was tried again only when the next order came.

**Fix.** It is tried again every two seconds.

**Cost.** None. No format or protocol changes.

**Tests.** `TestATakedownThatMetAFailingDiskIsSavedOnceItRecovers`.
