# The cache took the inodes that the store needed

**How it showed.** An independent test on real processes gave a lab an ext4 with few inodes. After 1,200 small gets it took no copy, with 4 GB free.

**Cause.** The cache gave way only when bytes were short.

**Fix.** When the disk refuses the store or the cache a file as full or over quota, the cache drops its 512 oldest copies, and the store tries again. A review also found that one undeletable file stopped all eviction; it now goes to the back of the line, which no test shows.

**Tests.** `TestTheCacheGivesTheStoreItsInodes`.
