# `aws s3 sync` ends well with two editions

**How it shows.** An interrupted sync of 2,002 files was run again, with no proxy, and an edition came out after its first page. It exited 0 with one file of each edition, 3 times of 3. Found by an independent test of the clients, on real processes. Our changelog, manual and known issues said that this could not happen, and now say that it can.

**Cause.** [The node remembers an edition for one connection](sync-clients-can-mix-editions.md). `aws` lists with one client and downloads with another, so no download uses the listing's connection. The window lasts from the first page to the first download.

**Why it is open.** A download does not say which listing it follows. To refuse the later pages of an overtaken listing would only narrow the window to the last page. To remember the edition for an address would confuse the runs of all who share it. We weighed those two and built neither.

**What to do.** Sync the edition's key, or use `driftwood fetch`.

**Test.** `TestTheAWSCommandDownloadsTheEditionThatItListed`, marked.

**Mended since.** A download can say which listing it follows after all, by its path: [a listing names only paths whose bytes never change](../decisions/listings.md). The test passes unmarked.
