# What a laptop remembered outlasted a takedown

**Found by** an independent test of the clients, on real processes.

**How it showed.** A laptop with no room for a cache slept through a takedown, woke offline, and served the range that it had played before.

**Cause.** A node that has compared orders with nobody refuses what is only cached, but knew only of its shelf. Manifests and ranges in memory got the lenient check of a durable copy.

**Fix.** The library says when it would answer from memory (package `held`), and the node treats that as cached.
To be strict about every key that the node does not keep would be simpler. But the commands ask about a followed file's sum over HTTP, with no word of its manifest, and S3 asks about each file that it lists.

**Cost.** None.

**Tests.** `TestALibraryTellsItsStoreWhatItWouldServeFromMemory` in `internal/course`, and `TestANodeThatStartsWithNoNetworkServesOnlyWhatItFollowsOrStores` in `internal/node`.
