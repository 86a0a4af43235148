# New labs wait for their turn beside full stores (open)

All figures are simulated.

**Found by** `TestAFewEmptyMachinesLetAFullFleetTakePutsAgain`, on 6 seeds of 40 at v0.3.1 and 2 of 45 at ff820281. It had been rated with no bound, no row and no cause.

**How it showed.** Three empty labs join 54 full ones. Twenty seconds later only 42, or 84, of 100 puts were taken.

**Cause.** The fleet was three minutes old. For eight minutes after a boom, newcomers become keepers in waves, and on those seeds one or two of the three had yet to have their turn. So fewer than three keepers had room. All had it 40 s later, and then every put was taken.

**Not mended.** A newcomer could skip its turn where all keepers in view are full. But the waves are what spares the first keepers in a boom, and the gain is a minute in a fleet that fills within eight.

**Test.** The same, now marked. After a miss it demands all 100 puts once the turns have come, within three minutes.
