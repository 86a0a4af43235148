# Outages used up the reserve, and surplus copies stopped puts

**Found by** an independent test of repair, on real processes.

**How it showed.** In a full fleet of nine equal labs, two were off for 20 s, three times. Seven stores ended at 100%, and after two crashes 35 of 637 blobs stayed under three copies.
And five labs that were 62% full refused every put after two had been paused for 25 s.

**Cause.** An outage has third copies made in the survivors' reserves. Afterwards any holder deleted the surplus, also the labs that had returned, and puts then filled those again.
Among five labs nobody deleted it, since that began at 80% full and puts stopped at 71%.

**Fix.** Surplus copies now [go however empty the store is](b4-five-copies.md). A store that has eaten into its reserve vouches for no deletion by one that has not, if it can delete its own copy instead.
Copies that come back after another outage no longer make a store stop deleting. With only the first of these the case held, but four stores still crept up to 93 to 96%, where puts stop at 83 (measured).

**Cost.** A flag in the request, which older programs pass over.

**Tests.** `TestOutagesDoNotUseUpTheRoomForThirdCopies` and `TestSurplusCopiesStopNoPutsAmongFiveLabs`.
