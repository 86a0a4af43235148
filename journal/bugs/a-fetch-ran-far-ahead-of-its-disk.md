# A fetch could run 32 MB ahead of its disk

**How it showed.** `TestMemoryStaysBoundedUnderManyOfTheLargestTransfers` once had 86 MiB of live heap, against its limit of 64. Nine other runs had 30 to 63.

**Cause** (inferred; the 86 was not reproduced). A lone fetch had all of its node's lookahead, and several nodes fetch the blob at once.

**Fix.** One fetch runs 12 MiB ahead at most, which is more than the largest window. Three fetches or more share the 32 as before.
With 2 ms added to the storing of each piece, the test had 42, 48 and 56 MiB before, and 32, 37 and 39 after. The test is unchanged. The cost to a 64 MiB get on a fast, lossy link was not measured.
