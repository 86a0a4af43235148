# Where bodies live

## The problem

Chord's textbook answer is the key's three successors. At the consortium's size each node would then hold 20 GB, and recopying
for every leaver would take about 107 Mbit/s a node, for ever. A test with a few GB hides this completely.

## Options (a throwaway model's figures: 60,000 nodes, 400 TB, 10% lab machines)

| Policy | Available | Under 3 live copies | Repair, TB a day | Upkeep, B/s |
|---|---|---|---|---|
| Three successors, repaired at once | 81.6% | 59% | 6,150 | 220, with no safe not-found |
| The best four of 32 successors | 99.998% | 0.009% | 576 | 960, likewise |
| Any stable node, found by pointers | 100% | 0 | 94 | 13,400 |
| Three stable successors, on different campuses | 100% | 0.58% | 80 | 350 |
| **Four stable successors, on different campuses** | 100% | 0.004% | 100 | 360 |

We took the last. It needs a second ranked view, of keepers only, which is the same T-Man code over fewer nodes.
The shipped placement code is simulated at this size in [capacity.md](capacity.md).

## What we changed from the model

**Who decides that stable nodes are scarce.** The model knew the exact count, 20 s late. A real node does not. We weighed:

- *A gossiped census* (the 16 stable nodes with the lowest ids, which also estimates their number). Exact for small fleets, but a
  fourth kind of gossip, and tens of seconds to spread.
- *A third ranked view*, of stable nodes. About as costly again as the keepers' view.
- *Judge from the keepers' view alone.* When everybody stores, a node sees only 48 keepers, and its estimate is noisy. But each
  laptop that resigns lets its neighbours see further, so the estimate sharpens just when it matters, and a wrong one costs only
  an extra keeper. No new message. We took this, with a gap between the thresholds and a doubling minimum stay against flapping.

**Laptops resign at once**, not between sessions. Otherwise the order in which a fleet starts would decide for hours where the
copies go. A resigned keeper keeps its copies and reports them as a stray, so nothing is at risk.

**Names carry no size.** The model used sizes to work out a keeper's duty. A size in a name cannot be checked without the body, so
a liar could poison it; the mean size of the copies held does as well.

**A put sends a large body once.** Three copies of 8 MB through a laptop's 100 Mbit/s take 1.9 s by arithmetic alone. So the first
holder fetches it, and the other two fetch from both. There is no push at all: a put is "fetch this from me", and so it uses the
get's transport, with its loss recovery, and works from behind NAT.
