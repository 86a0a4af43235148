# When every keeper rested, a new reader got nothing

**How it showed.** Eight laptops stored, with no lab in reach, and all were unplugged. A reader that started then got 503 for every blob. Found by an independent check of the core.

**Cause.** A resting node was no keeper, however few were left. With no keeper, a get has nobody to ask.

**Fix.** A resting node that sees no keeper in working order stays one, or becomes one again. It is marked as one that only serves, as with a failing disk, and it takes no copies.

**Cost.** Those nodes spend some battery on a keeper's gossip until one is plugged in. No format changes.

**Test.** `TestWhenEveryKeeperRestsTheyGoOnServingAndTakeNoCopies`.
