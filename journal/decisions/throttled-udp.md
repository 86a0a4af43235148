# Bodies by TCP where UDP is throttled or narrow

**The problem.** An independent test held a laptop's UDP to 128 kbit/s, and in a second run dropped its packets of over 1,124 bytes. TCP ran freely. Messages passed, so the node never tried a tunnel, and every read of 2 MB got 503 for a minute.

| Option | Why not |
|---|---|
| Give UDP up for the whole socket, as when it is silent | The node changes its address, turns guest and loses its transfers. One slow source or a full uplink could then make guests of a sound campus, and every echo by UDP would bring it back. |
| The same, after timing a download of padding by TCP | It is safer, but lets any stranger draw bytes from a lab. |
| **Send only the pulls by TCP, and have the source answer the way it was asked** | Chosen. The trial is the transfer itself, so it moves no byte in vain, and the node stays what it is. |

Only the third was built. A pull proves its ticket and cannot be replayed, and TCP proves the address, so nobody can aim a body at a victim.

**When.** After 300 ms in which bodies came at under 4 Mbit/s, a quarter of them were lost, and no queue stood. A link that is merely slow has a queue, and never sets off a trial.
A path that swallows every full datagram shows no loss, since no later one overtakes. So a source's note now says how many it has sent. That also tells such a path from a slow disk.
TCP is kept for ten minutes if it carries three times as much. A trial that fails is repeated after 15 s, and twice as late each time.

| The first read of 2 MB (measured, one run each, on busy cores) | v0.3.1 | Now |
|---|---|---|
| UDP at 128 kbit/s | 503 | 4.3 s |
| No packet over 1,124 bytes | 503 | 0.5 s |

**What is left.** Puts from such a network, and messages that are too large for a narrow one, still go by UDP. A throttle that queues and does not drop looks like a slow link. A source of v0.3.1 answers by UDP. `doctor` does not test for any of this.
