# Three larger disks took more than the rest could mend

**Found by** a test of the reserve on unequal disks. The figures are simulated, unless they say otherwise.

**How it showed.** Three labs with room for 150 blobs and three with room for 100 took 143. Two of the larger died, and 12 blobs stayed at two copies, though there was room for three of all. Four larger disks did the same: four of 300 and three of 100 took 285, and 69 stayed at two.

**Cause.** Each store [keeps free what it shares with its worst pair of partners](fourth-copies-keep-third-ones-out.md). But a store cannot take a blob that it has, and the large ones have nearly all. Their reserves were of no use, and they went on taking puts after the small ones had stopped.

**Fix.** A store that is a third full tells its size in its heartbeats, in an optional last field. From those sizes each store works out how much the keepers could hold three times without their two largest (`placement.Mendable`), and reserves all beyond its share of that.
The sum allows half a copy more of each blob, since fourth copies are never deleted. It never goes below the fifth largest disk, so equal fleets take what they took.

**A second cause showed on real processes.** With that bound, two blobs of 239 still stayed at two copies (measured). Both were on the two machines that had room, and the other two were full: a third copy went to a new campus until that store's gossip said it was full, which comes too late in a burst.
Among stores that are short of room by their own replies, a third copy now goes to the emptiest. Three runs then mended every blob within nine seconds, where the program before both fixes left 12 of 285.

**Wrong guesses.** A margin of a fifth on the room left 17 blobs short beside four large disks, and would have cost equal fleets of about ten 5%. Sizes that waited for the next heartbeat came too late for a quick fill, so a store calls its partners once, as it passes a third.
To refuse puts unless five keepers have room was not built: one tiny lab would then stop a network of four.

**What stays.** A store ignores the bound if it would leave it under a third full. Three disks of 1,000 beside three of 100 take puts until they are full, as three alone would, and after two of them crash there is no room for three copies. The only remedy is to refuse puts on disks that are nine tenths empty, against the promise that three machines with room take a put.
The sum goes by sizes, so it is too generous where the small disks were filled with four copies of everything before the large ones came. A partner that runs an older program tells no size, and counts as large.

**Cost.** Beside three labs of 100, three of 150, 200 or 300 now take 119 blobs, where they took 143, 189 and 284. Two of 200 beside four of 100 take 112, where they took 129. A heartbeat from a store that is a third full is about 13 bytes longer.

**Tests.** `TestThirdCopiesHaveRoomWhereJustThreeDisksAreLarger` and `TestPutsStopWhereTheSmallerDisksCouldMendNoMore` fail without the fix. `TestFarSmallerDisksStopNoPutsAmongThreeThatHaveRoom` guards the exception. `TestAStoresLastRoomIsOfferedLast` checks the order alone: 49 simulated fleets did not show the second cause.
