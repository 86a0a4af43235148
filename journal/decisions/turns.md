# A put asks its lab for a turn

**Problem.** 3,600 puts a second among 2,400 nodes [made three gets in ten late](../runs/a-restart-and-two-floods.md). The door goes by what keepers have told a node, and a laptop hears from one about once a second.
So each let its first put or two in blind, which was seven seconds of work, and another whenever its news had faded. No ramp can mend that: the node does not have the facts.

## Options

| Option | Verdict |
|---|---|
| A window at each keeper, with a refusal of the `Store` | Not built. The refusal comes after three handshakes, which are about a quarter of a put. At six times the capacity the refusals alone would fill the hosts (reckoned). |
| Strict priority in the node's loop | Not built. The queue is the host's, across processes, and a put's dearest part is a hello, which does not say what it is for. |
| A lab gives out slots up to a second ahead | Not built. The loop's delay would be thirty times its time constant, so a lull would let a second's flood in. |
| A window at the lab, with a release | Not built. A slow link or a dead laptop would hold a place. |
| **The lab says yes or no at once, by its backlog** | Chosen. |

A node always asks the home of its own id, so the session is open. Keys fall on all labs alike, so any lab's backlog is a fair sample. Turns are spaced by 64 times what the longest recent wait has over 10 ms. That is a window of one by Little's law, and needs no release.
Proofs of absence ask too, since a flood of refused puts is followed by gets for their keys.

## What each step gained

Real processes, one run each. The first rows are of 300 or 375 nodes on five cores of a busy machine.

| | Gets in time in the flood | The fill of 0.25 puts a node and second |
|---|---|---|
| No turns, 375 nodes | 51% | 100% |
| Free up to 25 ms, spaced by 16 times | 92% | 100% |
| 10 ms and 64; 5 ms and 32; 2 ms and 64 | 92%; 76%; 81% | 99.9%; 100%; 98.8% |
| 2,400 nodes on 32 cores, 5 ms and 32; 10 ms and 128 | 96%; 95% | 99.9%; 99.8% |
| The same, while other tenants took up to a sixth of the cores: 2 ms and 64; 10 ms and 64; 20 ms and 32 | 82%; 84%; 72% | **93.7%; 97.7%;** 99.9% |

Those runs showed three faults, which the final design mends.

- **Silence granted the turn after 250 ms.** One run served every get for ten seconds, until a pause of the host had all labs taken for dead, and then collapsed. A turn is now waited for a second, is answered however stale, and is refused on silence if processors lag.
- **A refused put drew again for 1.8 s,** and so filled its client's 4,096 connections. Nearly all the misses of the two quiet runs were gets that the client could not send. A refusal is now final.
- **A backlog alone refused,** so a host that was merely busy lost some of its fill. A lab now refuses only if it is also asked over eight times a second. Until it can tell, it has a call wait 0.6 s, twice at most.

Two more showed on other seeds in the simulator.

- **A campus with no lab asked nobody.** With a fifth of the nodes on such campuses, 97% of the gets were in time. Their puts now ask a lab of the keepers' view. With the first lab of that view, which is the same for all in a small fleet, up to a fifth of the fill was refused, so each node picks one by its id.
- **A lab with twenty nodes took a fill's bursts for a crowd.** A crowd is now eight calls ahead, and was four.

With the final design 200 simulated nodes have every get in time on six seeds, and 95.6 to 97.9% without turns on three. They take a fifth of the flood, where they took three tenths, and 99.9% of the fill or more. [Real runs](../runs/floods-and-full-weight-with-tags.md) agree.

## The price

A put or a 404 that comes alone takes one more round trip on its campus, and a put from a campus with no lab one to another. If its lab is dead or runs v0.3.1, one such call in a minute waits a second.
A lab with over 32 nodes that all fill at 0.25 puts a second counts as crowded, and refuses some of them once its messages wait over 10 ms.
Nodes that each keep eight puts under way, and labs that each put alone, ask nobody, and are held only by the door.
