# One credential on many machines

**Problem.** A lab is installed from one machine's image, credential and all. An independent check started 20 such clones among 24 machines.
Each told the neighbours that the id was at its own address, so the ring never settled, upkeep passed its 5 KB/s, and nothing said why.

## Who decides

| Option | Why not |
|---|---|
| Bind the credential to the hardware | A node may come back on another machine. Others have tried it, and turned it off. |
| A counter of starts, which peers witness | It needs a disk, and a clone with an empty one looks like a reimaged original. |
| Neighbours choose, and tell the loser | One lying neighbour could then take any node off the ring. |
| Neighbours pass on signed claims | A claim can be old: that of the node's own last run, for one. Proving it fresh takes a challenge, which is the next row with a relay. |
| Ask before joining | Every restart at a new address would wait for a dead one to time out. |
| **A neighbour hints, and the two ask each other** | A clone disturbs its neighbours for a few round trips. Two that cannot reach each other both stay. |

The link already proves who speaks, so an answer from one's own id needs no signature of its own. Age is running time by the steady clock.
A process that others cannot dial yields to one that they can, however old it is: else the id would have no place at all.
A clone that is set aside keeps the copies that came with its image, and takes no more.

## The link had to learn it too

It kept two sessions for an id, and sent on the one last heard from. With 21 processes that is the wrong key nearly every time, and a handshake
for nearly every message. Now a session belongs to an id at an address. With 32 for an id, 50 clones cost two nodes over 5,200 B/s in one seed of 20
(simulated); with 128 none passes 4,000 in 100 seeds.

## What went wrong on the way

All simulated, with 50 clones that start in the same instant.

- A hint names the *last* address, which is mostly another clone's. So they yield in chains, and an answer has to name the sender's own elder.
- Counting each step of such a chain as a miss made clones give up before its end, and return to the ring for a moment.
- Two that are the same age can yield to each other, and take a chain with them: 10 seeds of 100. A clone that misses its elder now looks up
  its own id before it returns, and none of the 100 does it. That also spares the ring most of the contest when an elder dies.
- A clone whose only `--join` address was its original's never joined, since a node ignored its own id.

**Measured,** on real processes with 24 machines and 20 clones, once with copied data folders and once without: one ring, every get in time, every put at a clone
taken, and at most 2,430 B/s of upkeep on the other 23.
