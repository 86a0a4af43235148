# Storms and sweeps, with a bounded wait for room

All are simulated, and each was run once, after [the change](../decisions/a-bounded-wait-for-room.md).

## Fresh storms

| Seeds, from 52,200,000 | Commit | Failed |
|---|---|---|
| 0 to 299, and 1,000 to 1,399 | a7b19046's change, on af978f26 | |
| 1,400 to 2,199 | a7b19046 | 1442 |
| 2,200 to 2,999 | a08ceebe | 2785 |
| 10,000 to 10,499 | c5b17c83 | 10436 |
| 3,000 to 4,199 | 6ebd4dac | 3068 |

| Seed | Broke | Cause |
|---|---|---|
| 1442 | No needless operator | [A list was dated after an order that its leader lacked](../bugs/a-list-dated-after-an-order-that-it-lacked.md). The window is now a second or two, and is not closed. |
| 2785 | No false 404 | One that the contract counts apart. [The judge gave a clone its original's vote](../bugs/the-judge-gave-a-clone-its-originals-vote.md). |
| 3068 | Nothing lost | [The simulator let a drip outlast its fault](../bugs/a-drip-outlasted-its-fault.md). |
| 10436 | No needless operator | [A restarted node never joined](../bugs/a-restarted-node-never-got-past-dead-referrals.md). Mended. |

So 4 of 4,000 failed, each for another reason, and three of those reasons were new. **Some thousands more may well find another.** No batch was run to its end after the last two fixes.

## The rest of `make soak`

| Piece | Commit | Result |
|---|---|---|
| Two neighbours in crash loops, 36 seeds | a7b19046 | Pass |
| The trials' medians, the ring behind busy uplinks, and hearsay | a7b19046 | Pass |
| The overlay's sweeps | a7b19046 | A fleet of 150 that joins in any order was late on one seed. c62416a4 mends that. |
| The planted bugs | a08ceebe | All caught |

## A review of f5061463

It made the check of records begin where it last stopped. That still passes only after one whole round of the blobs at one instant, so it is as strict. The check of surplus copies is a further demand, and the stores have their sizes back before the drill.
