# A student at home reads from the holders, and a start takes fewer round trips

**The problem.** With [verified ranges](verified-ranges.md), a first lecture still took 1.9 s to start at 20 Mbit/s and 80 ms, five times its floor. The bytes need 0.33 s of that. The rest is a chain of round trips, and from home each went through a relay on the campus.

| Step, in ms (traced, one start of each) | Straight to the holders | And manifests in their offers | And the record read eagerly |
|---|---|---|---|
| Meet the name's keepers, and list its notes | 228 | 180 | 210 |
| Read the edition's record | 93 | 88 | 0 |
| The course's folder, and the week's | 169 | 175 | 171 |
| The lecture's manifest, 3 KB | 193 | 83 | 83 |
| The first part's offer, and its first step | 200 | 181 | 181 |

## Who goes straight to the holders

A relay helps a reader that is near it: the far round trips are then the home's, which has met the holders. From home, every step pays the long trip and then the home's, and a part must be whole there before it can be read forwards. It also crosses the campus's uplink in both directions.

| Option | Verdict |
|---|---|
| Skip the campus if its mean round trip is over 30 ms | The prototype. A queue on a campus raises the mean too, and then a whole class would cross its full uplink. We go by the *least* round trip of five to ten minutes. |
| Ask both, and take the first offer | Never slower, but the home fetches every body in vain. Not built. |
| Always the holders | An exam from home would put a consortium on four machines. |
| **The holders, and the campus if they are busy or silent** | Chosen. Of 30 students who began 20 ms apart, with holders of 100 Mbit/s, the campus served 22, and the slowest took 1.2 s (simulated). |

**It applies only where the laptop knows the key's keepers,** from its own view or an earlier lookup. To look them up and meet one costs as much as the relay (reckoned). A laptop knows all the keepers of a small network, and few of the consortium's 6,000.
So one that plays a lecture now [walks round the ring of keepers](#learning-all-the-keepers), once in two hours.

## Manifests in their offers

A body of over 1 KiB took one round trip for its offer, and one for its bytes. A folder of ten entries is larger than that. A reader that waits for at most one other get now says that it has room, and the first two nodes that it asks may answer with up to 11 KiB.
No window holds those datagrams back, which is why a burst of gets does not ask for them. A v0.3.1 holder ignores the flag.
That covers a folder of a hundred entries, or a file of 200 MB. **A longer lecture's manifest still takes two round trips and its bytes.**

## The record, before the listing has ended

A listing waits for the slowest keeper, but the first to answer has already named the newest record. For a course that it has never served, the node begins to get that at once. It is used only if the listing then names it too.
In a large network no keeper has been met before, so the gain there is only the spread of their distances (reckoned).

To enclose the record in the keepers' answers would save the round trip everywhere, at the price of a new field and of four copies with each first listing. Not built.

## Measured

The rig is that of [verified ranges](verified-ranges.md#measured): sixteen labs on eight campuses, and students behind NAT with fresh files. These runs came before the eager record.

| Median s, at home; on a train | A course's first lecture starts | Another does | A seek | A get of 2 MB |
|---|---|---|---|---|
| Floor (reckoned) | 0.38; 0.75 | The same | 0.28; 0.55 | 0.88; 1.75 |
| Through the campus, one run on three cores, overloaded | 1.92; 2.92 | 1.63; 2.39 | 0.86; 1.45 | 1.31; 2.52 |
| Now, one run on the same cores | 1.13; 2.13 | 0.87; 1.81 | 0.50; 1.07 | 1.03; 2.09 |

| p95, s, 80 ms away, one run on a quiet machine | nginx with BBR | Target | Driftwood |
|---|---|---|---|
| Start at 4 Mbit/s | 1.82 | 3.03 | 2.92 |
| 20 | 0.74 | 1.41 | 1.18 |
| 100 | 0.80 | 1.50 | 1.00 |
| Seek at 4 Mbit/s | 1.31 | 2.27 | 1.79 |
| 20 | 0.64 | 1.26 | 0.85 |
| 100 | 0.76 | 1.44 | 0.39 |

mpv played a new MP4 of 20 minutes and 91 MB, once at each rate, on three shared cores. All are within the target.

| s: the start; the worst of six seeks | nginx with BBR | Driftwood |
|---|---|---|
| 1 Mbit/s | 2.68; 3.02 | 3.76; 3.74 |
| 4 | 0.90; 0.79 | 1.38; 1.38 |
| 20 | 0.57; 0.70 | 0.87; 1.12 |
| 100 | 0.57; 1.06 | 0.91; 0.38 |

## Learning all the keepers

| Option | Verdict |
|---|---|
| The home names the holders | The round trip to the home, and then a handshake with a holder, take as long as the relay (reckoned). Not built. |
| Look up each part's keepers ahead | A seek goes to any of hundreds of parts. Not built. |
| List all keepers at once, as `health` does | About 1,250 handshakes among 6,000 keepers, and eight seconds of a slow link (reckoned). Not built. |
| **Ask the last known keeper for the next two dozen, one at a time** | Chosen. Among 6,000 that is 260 calls and half a megabyte, in about a minute (reckoned). It needs no new message. |

Among 160 simulated keepers, the campus relayed 29 of a lecture's 30 parts without the walk, and with it at most two of the last 24. Each relayed part crosses the campus's uplink twice.
On 96 real labs, in one run each, seeks took 0.44 and 0.24 s from the holders at 20 and 100 Mbit/s, and 0.54 and 0.31 through the campus (medians). At 1 Mbit/s they were equal.
**A whole part is not quicker that way:** it took 428 ms from strangers, and 370 through a campus's one lab, which had been met (simulated, in fleets of 240 and 160). Nor does the walk help a node's first lecture.

## A class still crosses more than once

None of this is for a class on its campus. One that plays a lecture together crossed 1.11 to 1.24 times with two labs, in three runs, of which headers are about 0.06.
With no lab, and laptops of 20 Mbit/s, it crossed **1.65 and 2.12** times. In the trace, a third of the gets turn to the holders after just over 200 ms, which is a reader's patience with a silent home.
We inferred that a laptop's answers wait behind the bodies that it relays. A later trace of every stream showed otherwise: most of the excess was parts that one laptop had fetched ahead, and dropped unfinished at its seek. A lab would have finished them.
It had up to seven under way, since a part from a relay shows all at once, and that was taken for the link's rate.

| Ten laptops and no lab, 24 MB and one seek (measured) | Crossings | Until all have the file, s | Median seek, s |
|---|---|---|---|
| Before, five runs of two seeds | 1.56 to 2.12 | 21.8 to 24.4 | 1.4 to 2.1 |
| With that mended, three runs | 1.56 to 1.59 | 19.1 to 20.8 | 1.2 to **2.7** |

What is left is some 12 MB for the class's two hang-ups, which should not grow with the lecture (reckoned). A laptop could finish what it has lent, but on the link that its own seek needs. That was not built.

## In turn with v0.3.1

These ran on a quiet machine at 8e8bc6f4, which also has other changes to transfers. Each row has three seeds. The three runs of a lecture went side by side, on three cores each.
**The rig called five of those six overloaded,** for a lag of 10 to 25 ms in its router, and among them two of the three new ones.

| | v0.3.1 | Now | Limit |
|---|---|---|---|
| A first start over its floor, at home; on a train | 5.1 to 8.2; 6.1 to 11.6 | 2.71 to 2.80; 2.55 to 2.79 | 3 |
| A seek over its floor | 4.8 to 7.0; 4.7 to 7.1 | 1.82 to 1.89; 1.96 to 2.13 | 2.2 |
| A page, s, on campus; at home | 3.5 to 3.6; 5.6 to 5.7 | 0.38 to 0.43; 0.65 to 0.71 | 1 |
| `fetch` of 2,000 files, s | 4.5 to 4.9; 10.5 to 10.8 | 2.1 to 2.2; 2.3 | 3.3 |
| An exam's last student over the floor | 1.20 | 1.16 to 1.21 | 1.3 |
| Its crossings | 1.21 to 1.32 | **1.51 to 1.61** | |

Three things were open then. [Later runs](../runs/lectures-in-turn.md) still have the first.

- **The exam crosses more than it did.** It was 1.50 to 1.54 at the earlier runs too.
- **The slowest of 16 seeks took 3.85 s at 1 Mbit/s, and 3.39 s at 4,** against targets of 2.85 and 2.27. The earlier run's worst at 4 Mbit/s was 1.87 s. Starts held, at 4.94 and 2.72 s, and nothing stalled.
- A class with no lab crossed 2.02 times.
