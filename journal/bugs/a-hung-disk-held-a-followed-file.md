# A hung disk held a followed file, and `follow`, for ever

**How it showed.** On a disk that hung, a followed file got no answer, though the labs had it. Nor did `PUT /v1/follows`. Found by an independent test of the limits.

**Cause.** Followed courses had the bare file system, and read and wrote in the caller's goroutine. So did the objects that Git LFS holds.

**Fix.** Their blobs take turns in the disk's queue, and a reader gives up on a hang and asks the network. A change to what is followed runs apart from its call, which gets 503 at its deadline. Git LFS has `vfs.Scratch`.
A disk that hangs, or a lack of descriptors, is now 503 and no longer "free some of it". A check of every byte that meets either is repeated, and no longer counts as done.

**Cost.** A `follow` or `unfollow` that got 503 may still take effect.

**Tests.** `TestEveryCallAboutCoursesIsAnsweredInTimeWhateverTheDiskDoes` in `internal/gateway/follows`, and `TestARunningNodeHasOneWayToItsDisk` in `internal/rules`.

## Halfway through a body

A followed blob that is read from its file, for want of memory, now goes on from the network if that file hangs (`TestAFollowedBlobWhoseFileHangsHalfwayIsFinishedFromTheNetwork`).
A body with no other source still ends short, and that stays a known issue. To finish it the node would have to hold it in memory before its first byte, and one blob of 64 MiB would then take all the memory for bodies for as long as its client likes.
To wait for the disk would break the ten seconds, and `/v1/local/blobs/` may not ask the network.
