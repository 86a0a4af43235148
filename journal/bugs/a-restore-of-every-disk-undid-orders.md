# A restore of every disk undid orders

**Found by** an independent review, on real processes.

**How it showed.** All four disks were restored from before a takedown. All four nodes then served the blob, until the authority next dealt with one of them. The manual did not mention it.

**Cause.** No machine in reach had the order. In every message and on every disk that looks like a power cut, after which reads must go on.

**Fix.** The guide's steps after a restore begin with `authority vouch --withdraw`, which gives a node every revocation, takedown and withdrawal that it lacks. The others compare orders with that node before they answer. The later write-off gives the earlier write-offs again.

**Left.** If nobody runs such a command or `authority serve --api`, the orders stay lost. And the first machine serves its own user until the command has run.

**Test.** `TestATakedownReturnsAfterEveryDiskIsRestored` now tries that command too. The program did not change, so it passed before. By the guide's steps four real nodes gave over 900 answers of 410 and no 200, in each of two runs.
