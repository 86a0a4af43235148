# Fourth copies make way for third ones, on request

## The problem

Four labs with larger disks filled up, two of them died, and blobs stayed at two copies while others had four. No copy was ever deleted for another's sake: [each store only keeps a reserve](../bugs/a-smaller-fifth-keeper-stopped-all-puts.md), which the small ones had used up.

## Options

Blobs that stay at two copies, simulated, with blobs of one size. The first two columns are a reviewer's figures.

| Labs, and the room of the four larger | v0.3.1 | Free the top 1% | On request | Least possible |
|---|---|---|---|---|
| 5, 150 | 43 | 43 | 43 | 43 |
| 6, 250 | 77 | 38 | 38 | 38 |
| 7, 300 | 69 | 0 | 0 | 0 |
| 8, 400 | not run | not run | 0 | 0 |

**Free the top 1%** was the first proof ([its patch](making-way-by-a-threshold.patch)). A store that had been asked for any blob at risk in the last two minutes kept itself at 99%. It needs no new field.
But it deletes by the size of the store and not by the need: 94 copies too many in one story, which would be 5 GB on a 500 GB store (reckoned). It also does nothing for a blob that is larger than that 1%, or where all labs close at night.

**On request** was chosen. A store's reply to a copy says how many bytes would yield. A holder that knows every keeper to be full then marks its request as one that displaces. That request waits at the store, which frees just what the waiting ones lack.
In three full fleets 133, 143 and 142 copies were lacking, and 133, 86 and 133 made way, within 26 s (simulated). The rest found free room.

Two simpler forms were rejected unbuilt. To free room for each refused request fails because a full keeper is tried with one blob in up to half a minute. To let every urgent request displace deletes copies while another keeper has room, and lets a move set off the next.

## Why no better result exists

Take blobs of one size, and one that is short. To mend it takes a chain of moves that ends at free room or at a fourth copy.
If any blob has four copies, two of them are on stores that lack the short one, so one deletion does. Otherwise the chain ends at a store with room, which holds the short blob already.
The last blob to move there has three copies, and so one on a store that lacks the short blob. That store can move it there directly. So free room, one deletion, or one move and one deletion cover every case.

With blobs of several sizes this is bin packing. A store then takes a blob if all that could yield is enough for it, and may give up one large copy for a small one.
All of this is within the keepers that a holder has in view.

## Why it cannot loop

A copy goes only if three others have vouched, and only for a blob with under three. So every step lowers the number of copies that are lacking, and a blob that has yielded cannot displace another.
A move never displaces. Nor does a copy for the night, for a drain, or of a put that was refused.

Behind a cut, holders disagree on what is short. A holder therefore vouches only if it reaches all that would be left, and a store whose deleted copies come back pauses, as it does for surplus ones.
After 64 failed steps in a row it pauses too, since each has three copies hashed.

## What it costs

A blob that has yielded has no slack: the next crash makes it urgent. Copies that add no campus go first. A deletion that leaves three is why [a yes to a wipe](a-yes-that-lasts.md) counts to three.
A store that is over 80% full lists up to 4,096 candidates of each kind in its sweep. It frees at most 64 copies or one intake window in two seconds, about 16 MB/s (reckoned).

## Wrong guesses

- I took the store's figure of used room to mean the same everywhere. The real one includes writes under way, and the simulator's does not. So deleting assumes that it does, and admitting that it does not: either error only delays.
- The small test bench counted room in blobs, and never refused a write. It first showed 38 short where 43 is the least possible, with a store at 105%. It now counts blocks, and refuses.
