# A smaller fifth keeper stopped all puts

**Found by** an independent test of [the bound for larger disks](three-larger-disks-took-too-much.md), on real processes. That bound caused it.

**How it showed.** Four labs had room for 600 blobs and held 390. A laptop with room for 240 became a keeper, and every put was refused. `health` advised adding machines, and only draining the small one helped.

**Cause.** Among five keepers, three copies outlast two crashes only if the smallest has room for every blob. So the bound was its size, although the network was past that already, and no refusal could make it mendable.

**Fix.** The bound is never under the fourth largest disk, which four keepers alone could fill.

**What that gives back.** Beside four larger disks, two crashes among them can again leave blobs at two copies, as in a network of those four alone. The two demands conflict for such a fleet: one of them has to give.
The contract lets a put be refused only for want of three machines with room, and promises a third copy only where there is room. So the puts go on.
Half of that conflict was a bug, since no fourth copy ever [made way](../decisions/making-way.md). Now just those blobs stay short for which there is no room.

**Tests.** `TestASmallerFifthKeeperStopsNoPuts` fails without the fix. The three fleets with four larger disks have moved, unchanged, from `TestPutsStopWhereTheSmallerDisksCouldMendNoMore` to `TestTheFewestBlobsStayShortThatTheRoomAllows`. While they demanded room that does not exist, that test was marked.
