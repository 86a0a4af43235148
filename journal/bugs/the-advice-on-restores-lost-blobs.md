# The advice on restores let the only copies go

**How it showed.** An independent test of the operator's tools restored two campuses without their data folders, as the guide called safest. The third had been off for 200 puts. `health` said that all was well, so the guide let the backup go, with the only copies.

**Cause.** `health` counts only blobs that have a record, and those records went with the same disks.

**Fix.** The guide now always has `store/` restored. Copies can do no harm, since each is checked against its key, and takedowns are given again.

**Test.** None in the repository, since no code changed. The script was run with `store/` moved back after each folder is put aside.
