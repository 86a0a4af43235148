# W5: a large file could not be read by its sum while absent keys were in doubt

**How it showed.** Two of four machines died. A Git LFS object of 6 MB got 503 for good, though its hint and all its parts were in reach.
One made-up record under the file's sum did the same in a healthy network. Found by an independent review of 7103b56.

**Cause.** Hints were tried only once the sum had been proved to be no blob's key. In a gap that is never.

**Fix.** A key is sought as a sum as soon as the get of the blob has failed, or has taken a second. Bytes that hash to the sum are a right answer whatever
the get would have said. *Not found* still needs both proofs. A gap is given as the reason only if no hint may be true, since clients give up on a gap at once.

That opens a hole, which is closed too. A folder's key is the true sum of its manifest's text, so a publisher could post a true hint and turn the course into a file
while the folder was slow to come. A proven file that starts as a manifest therefore counts only once the blob is proved absent, or at `/lfs`, where only bytes are meant.

**Cost.** A get through `/files/`, `/dav/` or `/lfs` that takes over a second also lists the hints. No format or protocol changes.

**Tests.** `TestAFileOutOfReachIsNotSaidToLieInAGap`, `TestAFileIsFoundByItsSumWhileAbsentKeysAreInDoubt` and `TestATrueHintTurnsNoFolderIntoAFile` in `internal/course`;
`TestAPublisherCannotHideALargeFileByRecordingItsSum` in `internal/attack`.
