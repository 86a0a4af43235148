# A former keeper refused a block's leader (fixed)

**How it showed.** Three storms on fresh seeds ended with one block in doubt for good, after a write-off. No answer was wrong. It was never in a release.

**Cause.** Keepers remember [blocks](../decisions/blocks-of-keepers.md) from when they were more, and say so in their cards. A laptop's copy of the list has no cards. With 24 keepers or fewer left, a laptop that had resigned took the ring for one block, and gave the other leaders no say.
If it had lost its history, it did not report by itself either. It answered "catching up" for ever, and a leader applies no write-off while a follower does that.

**Fix.** A node whose list is a copy hears any keeper on it whose history waits for that node. All three storms then pass.

**Test.** `TestAFormerKeeperHearsTheLeaderOfABlockThatItsCopyDoesNotShow`.
