# A copy was deleted on the word of holders that had died since

**How it showed.** One of four holders took 30 s to hash its copy. The three that had vouched at once were lost meanwhile. The draining node then deleted its copy, which left one. Found by reading, in an independent check of the disks, and then reproduced by the test.

**Cause.** A deletion waited up to a minute for its last vouch, and then counted the first.

**Fix.** It needs a round of calls that took two seconds at most. After a slower one, all who vouched are asked again, and answer without hashing.

**Cost.** One more call to each holder where hashing is slow. A node whose round trips all take over two seconds deletes nothing. The request has one more byte (link version 6).

**Test.** `TestADeletionRestsOnNoOldVouch`.
