# In a rolling upgrade, an upgraded node's puts were refused

Found by an independent check of repair, on real processes.

**How it showed.** Six nodes ran 146db3c, which has the same data format and link version. One was restarted into e1c70d5, and all eight puts through it got 503. Puts through the old nodes were taken.

**Cause.** 1de9491 put `Night` in the middle of `placement.Reason`, whose number goes on the wire. A put was 7 and is 8, which an older keeper drops as malformed. So it does a repair that has the bit for hurry.

**Fix.** The link's version is now 7, so the two programs do not hear each other at all, as with every earlier version. Ballots and lists had changed too, so keeping the old numbers would not have been enough.
The data format is the same.

**Cost.** An upgrade from any commit of version 6 is the manual's upgrade of all machines together. Until most have restarted, the upgraded ones answer 503.

**Other mixtures of version 6,** found by independent checks of the witnesses, the tunnels and the orders. An upgraded lab could not read the ballots of a62d44f, and a laptop of a62d44f obeyed one key in 25 of a takedown. The new version ends both.
Going back to a62d44f is not mended, since it takes a folder of format 4. It reads a journal with a newer kind of record as damaged, and every keeper then loses its votes. The manual says not to go back.

**Test.** `TestAnEarlierVersionIsNotHeard` in `internal/link`. It replaces the expected failure `TestAnOlderKeeperCanReadTheReasonOfARequest`, whose premise was that both speak one version.
