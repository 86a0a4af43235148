# A node served a followed file that the public site had said was taken down

**How it showed.** An independent test of 1e3b6d8f, on real processes. A node that read through the site answered 410 for a followed file. After one failed call to the site, or a restart, it served all the bytes again.
Beside that, one failed call left every cached blob at 503, until some other read had gone through the site.

**Cause.** Both answers hung on whether the site's last call had succeeded. The 410 was kept only in memory, was heeded for followed files only while the site was in reach, and erased nothing. And only a read that missed the cache ever tried a failed site again.

**Fix.** The key is written to `site-takedowns` before any reader is told, and is heeded whatever becomes of the site. The cached and followed copies are erased.
A site that has failed is tried again by the first read after 3 s, one call at a time. Readers wait only for that call's first second, so a followed course still opens where packets vanish.

**Why not the ban that an order brings.** That also withholds a durable copy from other nodes, and erases remains in the store. A site is one member, and its word must not cost the network a copy.

**What is left.** If a site lies, the node refuses its own copies of that key until `site-takedowns` is deleted or `public-url` is unset, and it is restarted. The file has the latest 16,384 keys, and is not carried to a folder that is mounted over a running node's.

**Tests.** `TestAFollowedFileThatTheSiteSaidIsDownStaysDown` and `TestACachedBlobIsReadAgainAfterOneFailureOfTheSite` in `internal/localnet`, which fail without the fix. `TestAfterAStartAFollowedFileWaitsForASiteThatIsWell` passed before it too.
