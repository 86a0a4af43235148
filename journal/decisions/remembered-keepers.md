# Homes remember the keepers, and a lost question is repeated at once

**The problem.** Among 60,000 real nodes a get of 1 kB took 115 ms at the median: 57 for the lookup, 42 to meet and ask a holder, and 19 for the body. It cost 25 datagrams and six handshakes (simulated).
A laptop's own memory cannot help, since it makes some 750 gets in its life, among 6,000 keepers. A [home's](roster.md) keys lie among about 184, and it serves five gets a second.

| Option | Why, or why not |
|---|---|
| **Homes keep all that their lookups bring, as one table** | Chosen. Lists that meet join, so a few lookups cover an arc. One that is used after five minutes is looked up again in the background, so an idle home sends nothing. |
| **With each get a lab meets one more keeper of that list** | Chosen. It costs a handshake and a call, up to 256 at once and then one in five seconds, and nothing once it knows them all. These count as the gets' traffic, as the lookups do. |
| Homes do both at their start, whether or not anybody reads | That is upkeep, of some 150 B/s (reckoned). Not built. |
| A request in the handshake's first flight | A warm home makes 0.02 handshakes a get, so there is little left to gain. And whoever overhears a hello could read the key. Not built. |
| The holder starts to send with its offer | It would save 20 ms at the median and 45 at p99 of a cold read (reckoned). But those bytes would go round the reader's one window, which is what keeps a full uplink from collapsing. Not built. |

## What each gains by itself

`trial first-reads --nodes 600 --always-on 30`: simulated, 40 campuses, 1% loss, churn, one seed. Times are p50 / p99 in ms, and the floor of 2 MB is 194 / 220.

| | 1 kB | 2 MB | Datagrams; handshakes |
|---|---|---|---|
| As it is | 13 / 67 | 193 / 270 | 3.6; 0.02 |
| The same with 0.1% loss | 7 / 52 | 192 / 265 | 3.5; 0.02 |
| A keeper is met only when it is asked, as in all the rows below | 11 / 91 | 193 / 289 | 3.6; 0.04 |
| With 0.1% loss | 7 / 78 | 193 / 284 | |
| Nothing is remembered for gets | 21 / 174 | 214 / 366 | 7.8; 0.14 |
| A lost question is repeated after 200 ms, and not one round trip | 12 / 214 | 193 / 393 | 3.6; 0.04 |
| Sessions last two minutes, and not twenty | 8 / 89 | 193 / 291 | 3.6; 0.05 |
| Holders are ranked by the mean round trip, and not by the time-out (not kept) | 8 / 85 | 193 / 289 | 3.6; 0.04 |

The trial is too short and too busy for long sessions to show.

**We took the last 20 ms of the tail for loss, and were wrong:** a tenth of the loss gained only 5. The slowest reads were those whose nearest holder is far. Such a keeper is seldom the nearest, and so was still a stranger,
which made three long round trips of two. So four handshakes in a hundred gets were most of the slowest one in a hundred.

The early repeat is held to one call in twenty, since an uplink may lose datagrams because it is full.

## A 404 is still dear

It begins with the list that the home remembers, which saves its two lookups. But it must hear from the keepers of two partitions, and to a laptop they are all strangers.
Among 300 keepers, with homes that remembered little, it took 225 datagrams and 35 ms of processor time (`prices`, simulated). So the 2% of calls that are 404s cost more than all the gets: 0.19 against 0.14 ms for each node and second.

| What could lower it (reckoned; none is built) | Datagrams | ms | Price |
|---|---|---|---|
| Two labs of the campus each make the proof, on their sessions | 200 | 8 | Two rogue labs could give a false 404. |
| Ask only as many as cover a quorum | about 130 | 20 | The census must have asked all, against a rogue's false list. |
| The question rides in the hello | 120 | 31 | Members on the path can read the key. |
| Keys agreed from certificates alone, with no handshake | 120 | 15 | No forward secrecy, and a public key in each entry of a list. |

Failing gets no longer drive a split: clients' questions and polls were 7 of its 71 datagrams for each node and second (`ample-hosts`, 600 nodes).
`prices` cannot tell one's cost at that size, since other lookups varied by more than the calls' own: 16,700 datagrams before, 26,500 with them, and 30,400 after.

## A newcomer's first get

It waited for the authority's orders, which the node asked for only every 250 ms or once a client waited. It now catches up while it joins.
The first get of 1 kB took 90 ms at the median, against 20 for later ones, and now takes 24 (300 nodes).
