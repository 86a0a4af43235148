# An older fetch undid a newer one

**How it showed.** A fetch that had waited for its folder's lock deleted and overwrote the newer edition that another had just written, and exited 0. Found by an independent test of [that lock](two-fetches-left-a-mixed-folder.md). Fetches that share no lock could do the same: of one file, into a folder inside a copy, or on a disk without locks.

**Cause.** The name was looked up once, and a confirmed edition was trusted however much later it was written.

**Fix.** A fetch by name notes its edition's number before it writes. It reads that note before it replaces or removes a file, and at its end. If the number has risen, or it has waited for the lock, it looks the name up and begins again. Receipts are merged again, for disks without locks.
Locking the folders above a copy was rejected: single files into one folder would take turns, and any login could stop all fetches by locking `/`. The first try left the overtaken fetch's partial files behind.

**Cost.** A fetch also begins again if the newer edition went to an unrelated folder. It keeps its finished files, but not its partial ones. One small read for each replaced file; not measured.
Only the folder's lock orders fetches by key, those of different logins, and two that write the note in the same instant.

**Test.** `TestFetchesThatOverlapLeaveTheNewerEdition`, `TestWhatTwoFetchesAtOnceWroteIsClearedUpLater`. `TestACopyGoesBackOnceTheNewerRecordIsTakenDown` is their control.
