# The page misstated what a withdrawal does

**How it showed.** After going back to edition 1, withdrawing it gave students the rejected edition 2. The question had promised "the one before it". Found by an independent test of the page in Chromium.

**Cause.** The node withdraws every edition with the same files, and the question did not follow that rule.

**Fix.** It names those editions, and the one whose files students will get.

**Cost.** None.

**Test.** `TestThePageDropsNothingOfALecturersWithoutAsking`, in a browser.
