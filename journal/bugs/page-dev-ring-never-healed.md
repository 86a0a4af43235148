# The page said for ever that dev's ring was healing

**How it showed.** One more node had joined `driftwood dev` from outside. Found by an independent test of the page in Chromium.

**Cause.** A successor was right only if dev had started it.

**Fix.** Successors that dev has never run are passed over.

**Cost.** The page does not judge those nodes.

**Test.** `TestANodeThatJoinsDevFromOutsideBreaksNoRing`.
