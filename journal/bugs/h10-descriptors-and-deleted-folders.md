# H10: no descriptors, and folders that were deleted

Found by an independent review of 7103b56. The last row came from looking for the same mistake elsewhere.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lab machine with no descriptor to spare left the ring as a guest | Listing its addresses failed, which read as having none. It tested its reach anew, and that needs a socket | An error is no news | `TestANodeWithoutDescriptorsDoesNotThinkThatItHasMoved` |
| With `cache/` and `spool/` deleted, nothing was cached and large uploads failed | They were made only at the start | They are made again when a file cannot be | `TestTheCacheAndTheSpoolAreMadeAgain` |
| Without descriptors, `/v1/local/blobs/` said 404 for a sound copy | Only the store knew that such an error passes | All parts do, and it says 503 | `TestANodeWithoutDescriptorsDoesNotDenyItsCopy` |

**Cost.** None.
