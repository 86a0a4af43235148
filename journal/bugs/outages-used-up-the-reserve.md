# Outages used up the reserve, and surplus copies stopped puts

**Found by** an independent test of repair, on real processes.

**How it showed.** In a full fleet of nine equal labs, two were off for 20 s, three times. Seven stores ended at 100%, and after two crashes 35 of 637 blobs stayed under three copies.
And five labs that were 62% full refused every put after two had been paused for 25 s.

**Cause.** An outage has third copies made in the survivors' reserves. Afterwards any holder deleted the surplus, also the labs that had returned, and puts then filled those again.
Among five labs nobody deleted it, since that began at 80% full and puts stopped at 71%.

**Fix.** Surplus copies now [go however empty the store is](b4-five-copies.md). A store that is crowded, or has eaten into its reserve, vouches for no deletion by an emptier one, if it can delete its own copy instead.
A store that had stopped deleting, since its copies came back, begins again when a partner comes or goes. With only the first fix the case held, but four stores still crept up to 93 to 96%, where puts stop at 83 (measured).

**A wrong guess.** At first each store said only whether it was into its reserve. But a reserve shrinks while its blobs have five copies, so on one seed in seven a store still reached 96% (simulated).
And when a store told how full it would be after its deletions, two full ones each left them all to the other.

**Cost.** Six spare bits of the request, which older programs pass over.

**Tests.** `TestOutagesDoNotUseUpTheRoomForThirdCopies` and `TestSurplusCopiesStopNoPutsAmongFiveLabs`.
