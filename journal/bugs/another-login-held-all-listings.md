# Another login's unread listings stopped the owner's Git LFS

**How it showed.** Another login sent 30 requests for listings and hardly read the answers. The node's own user got 503 for listings, and `git push` failed. Found by an independent check of the clients, on real processes.

**Cause.** The memory for listings and long requests went to whoever came first, and is held at the client's pace.

**Fix.** The node's own user may always hold a quarter of that limit, whatever others hold.

**Cost.** While both are at their limits, the node holds 8 MiB more of each of the three kinds, and one more request. Each request that takes such memory asks the kernel who is calling. No format or protocol changes.

**Tests.** `TestOtherLoginsLeaveRoomForTheOwner`.
