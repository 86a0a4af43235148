# L2: a read-only store served nothing, and was then drained of nothing

**How it showed.** An independent review of 7103b56 remounted three stores read-only, as ext4 does after an error. No copy was served or repaired from them.
`drain` then said that each machine could go, and all 200 blobs left with them.

**Cause.** Every file was opened for writing, so each read failed and the copy was set aside. `Drained` counted only copies, and not the files that were set aside, whatever the error had been.

**Fix.** `vfs.FS.Open` only reads, and the journals use `Edit`. A node is drained only when its store has no copy, no file set aside and none on its way.
Files that it has handed over and cannot delete do not hold it up. The audit also takes back files that were gone and have returned, as when a volume was unmounted for a while.

**Cost.** A file that can never be read again stops a drain until somebody deletes it. The trouble `unreadable` says so. No format or message changes.

**Tests.** `TestAFileIsReadWithoutTheRightToWriteIt`, `TestADrainWaitsForFilesThatCannotBeReadJustNow`, `TestFilesThatWereAwayForAWhileCountAgain`, `TestACopyThatCouldNotBeDeletedStaysGivenUp`.
