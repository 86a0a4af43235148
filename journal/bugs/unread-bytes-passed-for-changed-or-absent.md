# Bytes that were out of reach passed for changed, or absent

**How it showed.** In an outage, `If-Match` with the right tag got 412, and `rclone copy` of one file by S3 exited 0 with nothing. Found by an independent test of the connectors.

**Cause.** A failed read counted as a manifest's text, which changes the tag. `HeadObject` read the file to find its type, and rclone takes an object whose HEAD fails for a folder.

**Fix.** The read's error is the answer. `HeadObject` reads no bytes. A file that was taken down gets 410 also when it is listed as a folder.

**Cost.** It says `application/octet-stream` where the name gives no type.

**Test.** `TestBytesThatAreOutOfReachAreNeitherChangedNorAbsent`.
