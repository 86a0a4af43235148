# An `rclone mount` fails reads after a new edition

**How it shows.** In a mount that was used within the last minute, the first `ls` after an edition failed with an input/output error, by S3, WebDAV and HTTP. By HTTP six listings in a row failed, so that a glob saw an empty course. No wrong bytes were seen. Found by an independent test of the clients, on real processes. 83ccac27 does not have it.

**Cause.** Our [fix for syncs that mix editions](sync-clients-can-mix-editions.md) takes a connection for one run, and refuses it once when the edition changes. A mount's connections outlive editions, and it does not retry a listing that got 412.

**Why it is open.** A mount and a sync send the same requests under the same name. To spare listings would let a sync list one folder of the old edition and the next of the new. To forget idle connections would let a slow sync through. We weighed those two and built neither. Without the refusal, syncs end well with two editions, which is worse, so it stays.

**What to do.** Try again, or mount the edition's key.

**Test.** `TestAMountListsANewEditionAtItsFirstTry`, marked.

**Mended since.** The refusal is gone, since [a listing names only paths whose bytes never change](../decisions/listings.md). The test passes unmarked.
