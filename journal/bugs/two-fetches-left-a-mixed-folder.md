# Two fetches into one folder left a mix of editions

**How it showed.** A slow fetch of edition 1 went on after one of edition 2 had finished. Both exited 0, and the folder had files of each. Found by an independent test of the commands.

**Cause.** Nothing locked a copy.

**Fix.** A fetch of a tree locks its folder, and another waits for as long as `--retry`.

**Cost.** Fetches of different courses into one folder take turns too. A fetch of one file, or into a folder inside the copy, does not wait, nor does any on a disk without locks: those are [ordered by their editions](an-older-fetch-undid-a-newer-one.md). The lock on Windows has not been run.

**Test.** `TestTwoFetchesIntoOneFolderTakeTurns`.
