# An S3 listing changed a name

**How it showed.** U+FFFE and U+FFFF became U+FFFD, so rclone asked for a file that was not there, or dropped one. Found by an independent test of the clients, on real processes. 83ccac27 has it too.

**Cause.** XML cannot hold them, and the encoder replaces them.

**Fix.** Such a listing gets 400, which says to ask for `encoding-type=url`.

**Cost.** rclone's defaults now get that error, so the tester's script, which wants the copy, still exits 1.

**Test.** `TestAListingInXMLChangesNoName`.
