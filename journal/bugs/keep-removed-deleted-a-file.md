# `--keep-removed` deleted a file whose name a folder took

**How it showed.** An edition replaced the file `notes` by a folder. `fetch --keep-removed` deleted the file in silence. Found by an independent test of the commands.

**Cause.** Making room for a folder did not look at the flag.

**Fix.** The file is set aside as `NAME.~1~`, as a folder is in the reverse case.

**Cost.** None.

**Test.** `TestRemovedFilesCanBeKept`.
