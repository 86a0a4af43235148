# rclone can go back an edition in a gap (open)

**How it showed.** By reading, and in a test of the gateway. A write-off hides the newest edition's record, and a node that never served it lists the one before. A sync then undoes a newer copy.

**Cause.** Neither the node nor its quorum knows of the newer edition, and rclone does not say what it has.

**Why it is open.** The node cannot tell this from a gap that hides nothing. It could only refuse all syncs by name in a gap, which may last for ever.

**Test.** `TestRcloneDoesNotGoBackAnEditionInAGap`.
