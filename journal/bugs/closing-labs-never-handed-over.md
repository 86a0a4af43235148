# Among ninety labs, none handed over to the three that stay on

**Found by** an independent test of the core, on real processes.

**How it showed.** All 87 were still keeping when they were switched off. No put was taken that night, nor in the morning until a vouch (measured).

**Cause.** A lab resigned only if its own view, of 53 keepers, had three that stay on. Where no view did, nobody resigned, and so no view widened.

**Fix.** A closing lab that sees too few goes once round the ring, one list of keepers every two seconds, until it has found three.

**Cost.** Each evening, up to one lookup for every 24 keepers, also where no lab stays on. It counts as upkeep, and waits for room under that limit. Beyond about ten thousand labs a whole round takes longer than the hand-over (calculated). Nothing above ninety labs was run.

**Test.** `TestLabsHandOverThoughNoneHasAllWhoStayOnInView`.
