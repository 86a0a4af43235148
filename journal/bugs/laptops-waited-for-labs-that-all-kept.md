# Laptops waited for labs that all kept (fixed)

**Who found it.** An independent test of [the waves](../decisions/keepers-come-in-waves.md), on real processes. With 24 labs on one campus, 110 laptops started on three. None was drafted, so all copies of new blobs lay on one campus.

**Cause.** For eight minutes after a boom, a laptop that saw any lab took labs to be on their way. And a full list counted as enough keepers, wherever they were.

**Fix.** It waits only while it sees a lab that has yet to keep. Where the labs are on under three campuses, only the keepers of a newcomer's own campus count as enough.

**A wrong guess.** That it would do to count the campuses of all keepers. Two or three laptops on each then kept, which is no quorum without the labs.

**Test.** `TestACrowdOfLaptopsIsDraftedWhereAllLabsAreOnOneCampus`.

## The lists came two minutes later

The same test then cut the labs' campus off after a minute, and 0 to 6 puts of 32 were taken. Before the waves all were. The figures below are simulated.

**Cause.** A view has 8 keepers of each campus at best, so a campus never had "enough", and a few more laptops won a lot every second for 90 s. Leaders wait for the end of a wave, and then took the change for routine.

**Fix.** Where the labs are on too few campuses, a laptop's first draw is a whole wave, and there is no trickle. In a boom, a change that spreads a list waits for no wave, and has the priority of puts.

| Seconds after the last start | 40 | 60 | 90 | 120 | Worst minute, B/s |
|---|---|---|---|---|---|
| Partitions that bear the loss of the labs, before | 0 | 0 | 31 to 77% | 95 to 98% | 3,700 to 4,900 |
| Now, on five seeds | 17 to 30% | 72 to 83% | All | All | 4,200 to 4,600 |
| With the priority `Vital`, not kept | 25 to 34% | All | All | All | 5,200 to 6,100 |

On real processes the same test now has 31 puts of 32 taken, where it had none (one run each).

**Mended by [blocks](../decisions/blocks-of-keepers.md), with which no change waits.** The rest of the wait was for room: meeting sixty keepers and changing every list do not fit into one minute's upkeep. The limit is a promise and that speed is none, so the last row was dropped.

**Tests.** `TestPutsOutlastTheLabsCampusSoonAfterACrowdOfLaptops`. `TestPutsOutlastTheLabsCampusAMinuteAfterACrowdOfLaptops` passes too.
