# A hung disk held a followed file, and `follow`, for ever

**How it showed.** On a disk that hung, a followed file got no answer, though the labs had it. Nor did `PUT /v1/follows`. Found by an independent test of the limits.

**Cause.** Followed courses had the bare file system, and read and wrote in the caller's goroutine. So did the objects that Git LFS holds.

**Fix.** Their blobs take turns in the disk's queue, and a reader gives up on a hang and asks the network. A change to what is followed runs apart from its call, which gets 503 at its deadline. Git LFS has `vfs.Scratch`.
A disk that hangs, or a lack of descriptors, is now 503 and no longer "free some of it". A check of every byte that meets either is repeated, and no longer counts as done.

**Cost.** A `follow` or `unfollow` that got 503 may still take effect.

**Tests.** `TestEveryCallAboutCoursesIsAnsweredInTimeWhateverTheDiskDoes` in `internal/gateway/follows`, and `TestARunningNodeHasOneWayToItsDisk` in `internal/rules`.
