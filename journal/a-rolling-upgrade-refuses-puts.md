# In a rolling upgrade, an upgraded node's puts were refused

Found by an independent check of repair, on real processes.

**How it showed.** Six nodes ran 146db3c, which has the same data format and link version. One was restarted into e1c70d5, and all eight puts through it got 503. Puts through the old nodes were taken.

**Cause.** 1de9491 put `Night` in the middle of `placement.Reason`, whose number goes on the wire. A put was 7 and is 8, which an older keeper drops as malformed. So it does a repair that has the bit for hurry.

**Fix.** The link's version is now 7, so the two programs do not hear each other at all, as with every earlier version. Ballots and lists had changed too, so keeping the old numbers would not have been enough.
The data format is the same.

**Cost.** An upgrade from any commit of version 6 is the manual's upgrade of all machines together. Until most have restarted, the upgraded ones answer 503.

**Test.** `TestAnEarlierVersionIsNotHeard` in `internal/link`. It replaces the expected failure `TestAnOlderKeeperCanReadTheReasonOfARequest`, whose premise was that both speak one version.
