# Clients that sync can mix editions (open)

**How it showed.** The pages of a `ListObjects` V1 can be of two editions, and so can files that are downloaded by name one after another. With no vendor flag, rclone keeps another key's file of the same size. Known from earlier tests of the connectors.

**Cause.** Such requests do not say which edition they continue, and rclone compares only sizes.

**Fix.** Not tried. `NextMarker` could carry the edition, but many clients send the last key instead. An `edition-ID` folder for keys would move every path that scripts rely on.

**Cost.** None.

**Test.** `TestACopyByS3KeepsToOneEdition` and `TestRcloneWithItsDefaultsTellsTwoKeysApart`, marked as known.
