# A followed course opened late with no network

**How it showed.** Just after a start, the first file took 2.5 to 2.8 s if `public-url` was set, and `ls` took 7.7 s. Found by an independent test of the clients.

**Cause.** A lookup fixed its patience before the node knew that it was alone. The site was tried only after that, for another second.

**Fix.** The lookup of a followed course ends as soon as the node finds itself alone. A read that has heard no node for 0.6 s tries the site meanwhile. The two now take 1.6 and 1.0 s (measured).

A machine that also had a durable copy of a followed blob waited for that one's six seconds, as a later test found. It now waits as for any followed blob: 1.0 s with no network, and 2.2 s beside one member (measured once each).

**Cost.** A node whose first comparison of orders takes over 0.6 s makes one call to its site, about the empty blob.

**Test.** `TestALookupOfAFollowedCourseEndsOnceItsNodeFindsItselfAlone` in `internal/gateway/follows`, and `TestAFollowedBlobOpensOnAPoorLinkThoughItsNodeStoresItToo` in `internal/node`. The site's head start has none, since it is only a speed.
