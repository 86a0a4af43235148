# L12: `fetch` overwrote a user's changes, and did not sync

**How it showed.** A student filled in a sheet of a fetched course, and fetched the next edition. The answers were gone, without a word. And a file got its name
before its bytes were on the disk, so a power cut could leave it short, in place of a sound one. Found by an independent review of 7103b56.

**Cause.** A file that differed was taken for an older edition's. Nothing was synced.

**Fix.** A file is replaced only if it is as a fetch left it. Any other is renamed to `NAME.~N~` first, and the command says so. That is decided just before the rename,
so what is saved during the download is kept too. Each file is synced before its rename, and each folder before the command succeeds.

To know its own files, `fetch` sets the fraction of a second in each one's date from its sum. A changed file matches by one chance in ten million, even if its editor keeps the date.
A list in the folder would have shown up in every `diff -r`, and one in the user's cache would not follow the folder. To refuse would have stopped a whole edition for one file.

**Cost.** One sync for each file and folder, and one reading of each file that is replaced. Files that an older program fetched, and all files on a disk without
such fractions, are kept when they need not be. No format or protocol changes.

**Tests.** `TestWhatTheUserWroteIsKept` and `TestAFileIsSyncedBeforeItGetsItsNameAndItsFolderAfter` in `internal/course/fetch`.
`TestATreeRoundTripsAndIsThenMended` now also demands that the changed file is kept.
