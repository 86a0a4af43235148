# A fetched folder that had become a file stayed

**How it showed.** `fetch survey/data` exited 0, and left `data/data` beside the old edition's files. Found by an independent test of the commands.

**Cause.** A file goes inside a destination that is a folder, and the old copy was one.

**Fix.** If that folder's receipt is of this very source, `fetch` fails and names it.

**Cost.** The user moves the old folder by hand.

**Test.** `TestAFileIsNotPutIntoTheFolderThatItUsedToBe`.
