# Clients that sync can mix editions (partly open)

**How it showed.** The pages of a `ListObjects` V1 could be of two editions, and so can files that are downloaded by name one after another. With no vendor flag, rclone keeps another key's file of the same size. Known from earlier tests of the connectors.

**Cause.** Such requests do not say which edition they continue, and rclone compares only sizes.

**Fix.** `NextMarker` now names the edition. A client that sends the last key instead is served as before.

**What the node cannot know.** A sync that listed edition 1 and asks for a file sends the very request of a reader who listed it earlier and now wants the newest. To serve edition 1 is wrong for the second, and a refusal would last as long as the longest sync.
rclone never says what it has, so the node cannot tell that a file of one size differs. An `edition-ID` folder for keys would move every path that scripts rely on. The manual says what to do in both cases.

**Cost.** None.

**Tests.** `TestAllPagesOfAListingByMarkerAreOfOneEdition`. `TestACopyByS3KeepsToOneEdition` and `TestRcloneWithItsDefaultsTellsTwoKeysApart` are marked as known.
