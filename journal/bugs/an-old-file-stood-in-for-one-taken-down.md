# An old edition's file stayed in the place of one that was taken down

**How it showed.** `fetch` said that it left the file out, but edition 1's stayed, also after edition 3 had dropped it. Found by an independent check of a record of requests.

**Cause.** The path counted as fetched, so the old file was neither removed nor kept in the receipt.

**Fix.** It is pruned like any file that the edition lacks. Files beneath a folder that was taken down stay, since nothing says whether they differ.

**Cost.** A file that an earlier program has already dropped from its receipt stays.

**Test.** `TestAnOldFileDoesNotStandInForOneThatWasTakenDown`.
