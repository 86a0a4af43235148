# An old edition's file stayed in the place of one that was taken down

**How it showed.** `fetch` said that it left the file out, but edition 1's stayed, also after edition 3 had dropped it. Found by an independent check of a record of requests.

**Cause.** The path counted as fetched, so the old file was neither removed nor kept in the receipt.

**Fix.** It is pruned like any file that the edition lacks. So are the files beneath a folder that was taken down. The first fix kept those, and an independent test of it found two editions side by side.

**Cost.** Nothing says which files of such a folder were the same in both editions, so all go that the user has not changed. A file that an earlier program has already dropped from its receipt stays.

**Test.** `TestAnOldFileDoesNotStandInForOneThatWasTakenDown`, `TestAnOldFolderDoesNotStandInForOneThatWasTakenDown`.
