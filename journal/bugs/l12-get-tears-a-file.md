# L12: `get -o` tore the file that it was to replace

**How it showed.** With no room left, `get -o notes` failed, and left 512 bytes of the blob where the user's file had been. Found while looking for `fetch`'s mistakes in other commands.

**Cause.** The file was truncated, and then written.

**Fix.** The blob goes to a hidden file beside it, which is synced and renamed. Links, pipes and devices are still written through, and so is a file in a folder that the user may not write in.

**Cost.** One sync. The new file is the user's own, and other hard links keep the old bytes.

**Test.** `TestAGetThatCannotWriteLeavesTheOldFile` in `cmd/driftwood`.

Found while L12 was being fixed, and also by an independent check of the clients.
