# Where bodies live

## The problem

Chord's textbook answer is the key's three successors. At the consortium's size each node would then hold 20 GB, and recopying
for every leaver would take about 107 Mbit/s a node, for ever. A test with a few GB hides this completely.

Our first answer was the first four stable successors on different campuses. Simulated for days, its fullest disk was 2.8 times the mean, since random arcs
are uneven. It also moved 155 TB a day where 16 were destroyed, since a copy moved whenever the line changed. This page replaces that decision.

## Options (throwaway models' figures: 60,000 nodes, 400 TB, 10% lab machines)

| Policy | Available | Repair, TB a day | Upkeep, B/s |
|---|---|---|---|
| Three successors, repaired at once | 81.6% | 6,150 | 220, with no safe not-found |
| The best four of 32 successors | 99.998% | 576 | 960, likewise |
| Any stable node, found by pointers | 100% | 94 | 13,400 |
| Four stable successors, on different campuses | 100% | 100 | 360 |

We kept the last row's keepers and campuses. But **a key's 24 keepers are ranked by weighted rendezvous hashing, and a change of rank moves nothing**.
The rest of this page tunes that. Its figures are [simulated](capacity.md) with one seed, mostly without the laptops.
Each table varies one thing, from the settings of its time.

## How long to wait for a silent lab machine

| Hours | 1 | 3 | 6 | **12** | 24 |
|---|---|---|---|---|---|
| Repair over the bytes destroyed, in three days with no event | 4.8 | 4.2 | 2.8 | **2.2** | 2.2 |
| Moved by a campus's ten minutes away, of what it holds | 1.9% | 3.7% | 4.4% | **4.8%** | 5.1% |

We began with an hour, and most absences are longer. What is left at twelve is blobs with two holders away at once, which cannot wait.

The price is a thinner margin. When the campus was destroyed, 4 to 7% of blobs fell under three live copies, and with an hour's wait 1 to 1.5%.
Up to 160 of two million had a single copy left for a while, against one. None was lost.

## Evening the disks out

The aim is a fullest disk within 1.5 times the mean, on 6,000 unequal ones that lose a campus. A keeper lowers its weight as it fills: the *nudge*. The cost
is that ranks drift from what they were at the put, so that a get's first four keepers more often have no copy.

| Repair chooses among | Weight falls as | Fullest over the mean | First guess, day 8 | Day 100 (600 machines) |
|---|---|---|---|---|
| The preference list | not at all | | | 99.5% |
| | (1 − fill)⁴ | | | 96% |
| | 2^(−24 fill) | 1.79 | 98.7% | 84% |
| | 2^(−64 fill) | 1.61 | 97.4% | 67% |
| | 2^(−128 fill) | 1.52 | 96.1% | 60% |
| Two lists | (1 − fill)⁸ | 1.53 | 98.9% | 85% |
| The primary's view | (1 − fill)⁸ | 1.47 | 98.6% | 77% |
| Its view, once three copies are on the list | (1 − fill)⁸ | 1.60 | 99.5% | 89% |
| Four lists, once two are | (1 − fill)⁶ | 1.49 | 99.1% | 90% |
| Its view and the list, once two are | 2^(−16 fill) | 1.49 | 99.0% | 87% |
| | **2^(−24 fill)** | **1.43** | **98.8%** | **82%** |

The nudge alone was not enough until it all but picked the emptiest. Whole stretches of the ring are short of keepers, and load seeps out of one only by the width of a list at a time.
Letting the fourth copy and later ones go a little further does more than a fivefold nudge. We took the primary's view, which needs no lookup.
We took 24 for its margin, since 20 reached 1.50 in one seed of three. A nudge by the square of the fill was no more than a point or two better at guessing.

An empty machine ranks first for all its keys, and holds none of them. So the guess is worst where repair is too slight to fill new machines: with nights, it is
right 73% of the time after ten days, and about half after thirty. We have no cure.

## The campus of a holder that is down

At first a new copy avoided only the campuses of live ones, so it often joined one that was down and then came back. After 60 days on five campuses, one campus's
ten minutes away moved 2.6% of what it held, with every other machine up. Avoiding those campuses too, where there is a choice, made that 0.18%.

## Who decides that stable nodes are scarce

- *A gossiped census* (the 16 stable nodes with the lowest ids, which also estimates their number). Exact for small fleets, but a
  fourth kind of gossip, and tens of seconds to spread.
- *A third ranked view*, of stable nodes. About as costly again as the keepers' view.
- **Judge from the keepers' view alone.** When everybody stores, a node's estimate is noisy. But each laptop that resigns lets its
  neighbours see further, so the estimate sharpens just when it matters, and a wrong one costs only an extra keeper. No new message.

Laptops resign at once, not between sessions. Otherwise the order in which a fleet starts would decide for hours where the copies go.

## Wrong guesses

- *A nudge gives 1.4*, said the design's model. Ours gave 1.66 on equal disks, until repair looked beyond the list.
- *Two chance absences at the same hour pass for a habit, and that must be dear.* Ignoring habits of under five hours saved a tenth of the little that moves at night, so we left it.

## A fourth copy that no get could find

Among [6,000 real nodes](../runs/six-thousand.md) one get in 280 of a split was told that no holder could be reached, though a copy lay on its side. In the simulator we printed where that copy was.
In 375 misses of 390 it was off the preference list, nearly always the fourth of a record that named the put's three. Its holder mends the record once it has missed the others, which takes 10 to 25 s.

| Option | Verdict |
|---|---|
| Replace the record whenever a copy goes off the list | Not built. Over half of all puts would be recorded twice, and the second time as upkeep: up to 11 KB/s a lab in the scenario's fill (reckoned, with no batches). |
| Have the get ask the whole view | Not built. That is more work in trouble. |
| **Leave the list only for a store with twice the weight of most on it** | Chosen. That is one which is 4% emptier, or twice as large. It costs no message. |

In a split's first 30 s among 400 simulated nodes with 120 equal labs, the gets in reach and in time rose from 97.90% to 99.85% (one seed). We first compared with the list's median, which did little for unequal disks.
These are 600 simulated disks, 40% full, that lose a campus, on one seed. The first figure is for equal disks, and the second for unequal ones.

| Twice the weight of | Fourth copies off the list, % | The fullest over the mean, at worst |
|---|---|---|
| No condition | 95; 95 | 1.21; 1.31 |
| Half of the list | 15; 60 | 1.25; 1.27 |
| **Four fifths of it** | 9; 19 | 1.27; 1.38 |
| All of it | 3; 7 | 1.29; 1.42 |

Among 6,000 unequal disks the share off the list fell from 95% to 17%, and the fullest rose from 1.48 to 1.51 times the mean, which just misses the aim above.
The rule holds only where the three holders stay on at night, since the fourth may otherwise have to be one that does. A fourth copy that does leave the list, and those that older programs placed, are still hidden for a cut's first seconds. The trials' full stores keep the old placement, which costs more upkeep.
