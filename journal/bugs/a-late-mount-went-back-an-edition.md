# A node went back an edition when its disk was mounted late

**How it showed.** In an independent test a reader served edition 1, rebooted without its disk, and served edition 2. It was cut off, the disk was mounted, and the same process served edition 1 by name.

**Cause.** The node carried remembered editions and followed courses over as files, and skipped any that the disk had already.

**Fix.** The new registry of names joins each of the old one's records with its own, including those that the old disk had refused. A followed course takes the state of the folder with the newer whole edition, and the blobs that it lacks.

**Cost.** Each remembered record's signature is checked at a reopening. Not measured.

**Limits.** Followed blobs are copied for 15 s, and the rest is fetched again. While a node runs without its disk, it cannot know what it served from there.

**Tests.** `TestANodeNeverGoesBackAnEditionWhenItChangesFolders` and `TestTheNewerOfTwoFoldersEditionsStaysWhole`.
