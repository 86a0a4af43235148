# A folder that became a file kept a partial download

**How it showed.** An interrupted `fetch` left a part in folder `x`, and `x` was a file in the next edition. The part, of 13 MB, stayed for good in `x.~1~/`, which was announced as the user's own. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** `dissolve` removed the folder's files but not their parts, so the folder was not empty, and was set aside.

**Fix.** It drops each file's part first, as `prune` does.

**Cost.** None.

**Test.** `TestThePartOfADroppedFileGoesWithAFolderThatBecomesAFile`.
