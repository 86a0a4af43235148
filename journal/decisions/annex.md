# Puts after half the fleet vanishes

## The problem

The aim is that 99% of puts work a minute after half of 200 nodes are gone. An independent check on real nodes got 96.2%: three arcs
refused every put, and would have for a day. One simulation in five had done the same. Nothing was broken. A name needs *q* seats of its
roster, and with 24 seats and *q* = 6, some arc of the ring is left with five in one such loss of eighteen. We had known that figure, and
taken it for small. But it counts rosters that are up to date, and under churn a seat or so of each is dead already.

A smaller *q* helps puts, and costs 404s, which can bear only *q* − 1 silent seats. Neither can be had from the side of the few survivors alone:
they cannot tell their loss from a cut.

## Options

A model with nothing but 200 positions on a ring, 20,000 draws of each. "Half" is half of the keepers, with 5% of the rest dead before.

| Rule | Half lost: puts refused | Losses in which over 1% are | A tenth lost: keys in doubt | A fifth lost |
|---|---|---|---|---|
| *q* = 6, as it was | 0.44% | 11.6% | 2.0% | 34% |
| *q* = 5 | 0.10% | 2.8% | 7.2% | 55% |
| *q* = 6, or the annex | 0.001% | 0.03% | 3.9% | 58% |
| ***q* = 7, or the annex** | 0.011% | 0.28% | 0.8% | 33% |
| *q* = 8, or the annex | 0.11% | 2.6% | 0.1% | 15% |

The *annex* is the slice on the far side of the ring. If a key's own roster does not accept its name, the put registers an alias there, and a
404 needs both slices to know nothing. Two chances square the risk for a put, and only double it for a 404. That leaves enough to spend
on a larger *q*, and the result beats the old rule in every column. The annex's roster exists anyway, so there is no new upkeep.

We did not build rosters of 32 seats: upkeep grows with the square of the seats, and the busiest node had none to spare.

We looked for a way to skip the annex when a key's own roster answers in full, and found none. The three seats that heard of a put may be
cut off while the others settle the roster without them, and the new roster then answers in full and knows nothing.

## What it costs

A 404 takes two polls in turn, so twice the messages and about twice the time. Gets of blobs that exist, and puts that their own roster accepts, are as before.

Notes stay out. A listing would have to consult the annex too, and finding a course by name matters more during a cut than publishing one.
So after half the fleet is lost, a few labels in a hundred refuse new notes until a write-off.

## Measured

Simulated, `trial half` with 200 nodes and none always on, seeds 1 to 12: the old rule took 100% of puts in eleven and 98.5% in one, and the new one 100% in all.
Twelve draws cannot tell one in eighteen from one in 350, so a story destroys 21 of a key's 24 keepers on purpose. Another has only the annex know a key, and
fails if the get does not ask it.

## The founder

The same check killed the founder at the first acknowledgement, and no put or 404 worked again. For about two seconds its roster of one still spoke for every key.

- *Hold `/readyz` back until the founder is relieved.* We built it, and it worked in 20 of 20 simulated boots. But the API says that ready means able to route.
- ***Hold the first puts back,*** for at most 3 s, while the publisher's own ledgers have a roster too small for the fleet. Of 200 simulated boots of seven
  nodes, 198 were stuck without this and none with it. Our first try compared the roster with the publisher's window, which is itself still filling then: 33 were stuck.

A publisher that is no keeper has no ledgers, and does not wait. For its puts the gap remains.
