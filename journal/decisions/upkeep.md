# The busiest node's maintenance

The mean was a third of the budget of 5,000 B/s, but the busiest node missed it: rarely under churn, and up to twentyfold around a fault.
It now holds under churn, is **on the line in a crowd, and still missed after a lost site, a split and its heal**, by up to 2.7 times.
This is about storage's share; [bursts.md](bursts.md) has the overlay's. Every figure is simulated, on a shared machine, which changes no count.

## Where the bytes went

No trial had many names, so we wrote `consortium` after the run on real machines: 300 names for each keeper's arc, puts all the time, and its events in turn.
A throwaway meter split each node's bytes by kind. The busiest node's storage, at 1,200 nodes of which a tenth are always on:

| B/s | Names | Reports | Searches for dead seats | Censuses in vain | Handshakes |
|---|---|---|---|---|---|
| A crowd | 6,373 | 1,554 | 117 | 0 | 93 |
| A lost site | 6,024 | 1,869 | 467 | 1,846 | 0 |
| A split | 35,322 | 8,989 | 700 | 34,410 | 0 |
| Its heal | 13,288 | 4,541 | 400 | 0 | 47 |

We had expected rosters and handshakes. It was names. They were paced for each merge, but a new keeper runs 24 merges, and a clerk serves a dozen newcomers.
Rosters are the cost only where laptops keep, and so keepers come and go.

## What we built

- **One allowance a node for long merges, at both ends,** charged with all other maintenance, so names get what is left. The server cannot refuse a page, but asks for a pause.
  [Once before](../runs/scale.md) a single allowance stalled every clerk, so short merges never wait, and those on which a decision or a repair hangs may be longer.
- **"I am behind".** Silence would have had 24 clerks retry, and doubt the keeper. A seat that is behind is not dead, and holds up a write-off.
- **Help from the window.** Every newcomer starts with the clerk, so the longest arcs, which have the most keys, caught up last.
- **Fingerprints.** A list used to resend all that both sides had. Four bytes a name now say what to leave out, and a digest of what was left out keeps that as safe as before.
- **A census asks for its range first.** Four of 24 hold anything there, and across a cut perhaps none.
- **A routine renewal takes a round and a half, not three.** No fresh accounts if 19 seats stay; the proposal goes to ten; the roster travels as a patch on the last.
- Large rosters wait up to 6 s for the window to stand still. A seat that leaves the window is called before it is looked up.
- A laptop believes its first view that stable machines are scarce only if other laptops store already. That is our guess at the 5,693 B/s of the real run; no simulation here showed it.

The busiest minute, step by step, in one run each. Every change gives a seed another history, so differences under a fifth mean little.

| 1,200 nodes, B/s | Churn | Crowd | Lost site | Split | Heal |
|---|---|---|---|---|---|
| Before, three runs | 3,914 to 4,385 | 10,424 to 11,183 | 10,905 to 14,433 | 46,115 to 84,199 | 16,769 to 25,191 |
| An allowance of 1,200 B/s for storage, "behind", fingerprints | 2,701 | 6,877 | 11,379 | 52,251 | 7,521 |
| Help, the census's range, fewer searches | 2,864 | 5,533 | 8,146 | 12,616 | 7,521 |
| Short renewals | 2,483 | 5,758 | 7,674 | 10,903 | 9,644 |
| 3,400 B/s with the overlay; pages of 108 names, not 256 | 2,607 | 5,246 | 6,990 | 9,759 | 8,937 |
| **At 3196321, seed 1** | 3,418 | **5,273** | **7,697** | **13,460** | **7,015** |
| Seed 2 | 3,475 | 4,738 | **7,745** | **12,041** | **8,168** |
| Seed 3 | 3,822 | 4,660 | **5,892** | **10,276** | **6,812** |

The last rows also have the overlay's own changes, and relayed names. The churn follows a fill of 600 puts a second; we think that lost relays raised it, but did not trace that.
The members that a crowd joins through are drawn at random here, and [are over the budget](bursts.md) if they are few.
Storage's mean over all nodes fell from about 490 to 160 B/s in the split, and from 160 to 90 after it.

    driftwood-sim trial consortium --nodes 1200 --always-on 10 --blobs 36000 --seed 1

With no always-on machines, under 4% churn (`trial upkeep`, 200 nodes, three seeds):

| | Storage, mean | Busiest minute | Dead seats on a roster: mean; 4 or more |
|---|---|---|---|
| Before | 655 to 725 | 4,524 to 5,226 | 0.55 to 0.60; 0.02 to 0.18% of the time |
| Short renewals | 394 to 399 | 3,995 to 4,233 | 0.59 to 0.65; 0.14 to 0.33% |
| **And three dead seats renew within 45 s, not four** | 337 to 438 | 3,782 to 4,425 | 0.55 to 0.65; 0.03 to 0.07% |

At 1,200 such nodes the busiest of 49,867 minutes took 4,373, of which 3,029 was the overlay's. It had been 5,237.
With a tenth always on, the busiest of 49,941 took 2,540. With 400,000 names on 50 keepers (`full-stores`), it took 4,011, while one was being replaced.
Storm seeds 1 to 1,000 broke no promise at 3196321.

## What it costs

A keeper with 7,200 names to learn is seated after some minutes, and not seconds; at some 55 names a second, a full lab machine's three million would take 15 hours.
So after a lost site, rosters stay a fifth short for longer. Before help and the annex,
a split 150 s later had 94 to 99% of puts taken, against 100%; now it is 100% in every run. In the first 5 s of a boot, absent keys got 404 in 93 to 100% of tries over six runs,
against 49 to 100%. Doubt ends as soon as it did after a heal and after a write-off.

## What failed

- *Pacing everybody alike.* Seats that were behind after a heal let the operator's order lapse (`busy-split`), and holders could not repair what they had no names for.
  Two later runs still had 3 to 5% of absent keys refused after the order. Now a seat is told that it sits, and while an order is in force neither it nor a clerk waits.
- *Dropping a merge for slices that are not ours,* at once: a new keeper's view is still empty then, so all 24 clerks timed out. It now gets 20 s.
- *Patches* shipped with [a bug](../bugs/bugs.md) that 600 storms missed. The new trial showed it as one clerk at 16,340 B/s.

## Not built

- Batching the reports of adjacent clerks. Each pair of keepers shares just one clerk's slices, so there is nothing to batch without fewer clerks.
- Pacing a new clerk's own names, about 500 B/s of the crowd's busiest minute. It would renew nothing meanwhile, and rosters would be staler.
- Pacing reports. In a split the overlay alone takes 4,000 B/s or more on the busiest keeper, and puts wait for the renewals.
- Set reconciliation by sketches. After a heal a clerk still pays for fingerprints with each of 23 keepers, which is most of that column.
