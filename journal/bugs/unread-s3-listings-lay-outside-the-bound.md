# Unread S3 listings lay outside the bound on memory

**How it showed.** One visitor left 200 listings of long keys unread, and the node took 730 MB. Found by an independent test of the clients and connectors.

**Cause.** A page took no room.

**Fix.** It takes 1 KiB for each key that it may have, and ends early if its keys need more.

**Cost.** A listing whose keys average over 256 bytes has more pages.

**Test.** `TestAListingNeedsRoom`, `TestAPageOfLongKeysEndsEarly`.
