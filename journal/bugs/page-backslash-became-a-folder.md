# The page made a folder of a backslash

**How it showed.** A chosen `a\b.txt` was published as `a/b.txt`. Found by an independent test of the page in Chromium.

**Cause.** Chromium changes it in the path that it gives.

**Fix.** The last step is taken from the file's own name, so it is refused. A backslash in a chosen folder's name cannot be seen.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`, in a browser.
