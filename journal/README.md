# The journal

One file for each key decision: the problem, the options with their numbers, what was chosen, what failed, and what we guessed wrong.
Start with the first three. "The design's model" in them is a calculation or a rough simulation from before any code was written,
and "the audit" is the consortium's acceptance test ([benchmarks](../docs/benchmarks.md#the-main-job)). Neither is in this repository.

| | |
|---|---|
| [target.md](target.md) | The job, the number that matters, and what it assumes. |
| [transport.md](transport.md) | Why bodies move over our own UDP protocol, and not TCP. |
| [not-found.md](not-found.md) | When a node may say that a blob does not exist. |
| **The ring** | |
| [round-length.md](round-length.md) | Rounds of two seconds, and the byte budget. |
| [bursts.md](bursts.md) | What a crowd costs the members that it joins through, and a shock the keepers. |
| [lookup-tail.md](lookup-tail.md) | The slowest 1% of lookups. |
| [gossip-alone.md](gossip-alone.md) | One exchange on a Trickle timer, in place of repair, walks and death notices. |
| [meetings.md](meetings.md) | What gossip spends in trouble: one budget, a ration of handshakes, and views that are right sooner. |
| [keeper-view.md](keeper-view.md) | Knowing the nodes that store. |
| [guests.md](guests.md) | Finding out that one is behind NAT. |
| [clones.md](clones.md) | One credential on many machines. |
| [link.md](link.md) | Authenticating every datagram inside 5 KB/s. |
| [relays.md](relays.md) | Keeping a member from becoming another's address. |
| [twins.md](twins.md) | Digests that a member cannot match. |
| [secret-keys.md](secret-keys.md) | Keeping keys off the wire, and what that costs a get. |
| [aiming.md](aiming.md) | One member that aims the network at a victim, floods a node, or lies about congestion. |
| [hogs.md](hogs.md) | A reader that ignores loss, and why there is no proof of receipt. |
| **Storage** | |
| [second-design.md](second-design.md) | Repair by the holders, and records that say where a blob is. It replaces the first design, whose pages below use its words: roster, ledger, clerk, slice, annex. |
| [restarts.md](restarts.md) | Old disks and clones: why a restarted node is only an heir. |
| [margin.md](margin.md) | Why a cut-off campus refuses puts, what that buys, and the one check behind a 404. |
| [placement.md](placement.md) | Why not three successors, how disks are kept even, and how long a silent machine is waited for. |
| [full-stores.md](full-stores.md) | Keeping four copies when the holders have no room. |
| [founding.md](founding.md) | Founding a network once, and naming the machines of a write-off. |
| [annex.md](annex.md) | Puts after half the fleet vanishes, and after the founder does. |
| [forgetting.md](forgetting.md) | Dropping the names of arcs that a keeper has left. |
| [upkeep.md](upkeep.md) | The busiest node's maintenance: what it is made of, and what is left. |
| [lines.md](lines.md) | Keeping a history small however long a doubt lasts. |
| [blocks.md](blocks.md) | Changing configurations under the ceiling: built, measured and removed. |
| [reports.md](reports.md) | Making those changes cheap, and having large fleets wait for room. |
| [capacity.md](capacity.md) | Whether 400 TB fits, and survives. |
| [hung-disks.md](hung-disks.md) | Answering in time when the disk does not. |
| [disk.md](disk.md), [node-shell.md](node-shell.md) | The store, and the shell around the protocols. |
| [forged-ledgers.md](forged-ledgers.md) | What a lying member could do to the first design. |
| [readers.md](readers.md) | A review of all that one reader can do to others. |
| [rogues.md](rogues.md) | Whom a keeper believes, quotas for each member, and signed note keys. |
| **Breaking it** | |
| [bugs.md](bugs.md) | Every bug, what found it, and its test. |
| [simulator.md](simulator.md), [storm.md](storm.md) | Simulating the ring, and whole nodes under faults. |
| [lab.md](lab.md), [final-check.md](final-check.md) | Independent checks, on real processes. |
| [storms-second.md](storms-second.md) | Judging the second design of storage by the contract: the bugs, and what is left. |
| [quorum-check.md](quorum-check.md) | Checking the quorum rule on a model: four flaws, and what no rule can promise. |
| [scale.md](scale.md) | On real machines, and what gave way there. |
| [copies.md](copies.md) | Holders that were misjudged, and repair in batches under the ceiling. |
| [large-catalogue.md](large-catalogue.md) | Repair, catching up and growth with half a million blobs, on real processes. |
| [cost.md](cost.md) | The profile: what a get and a put cost. |
| [request-layer.md](request-layer.md) | One way to ask, one budget for extra work, and one ceiling for upkeep. |
| [overload.md](overload.md) | An overload that outlasted its cause. |
| [amplifiers.md](amplifiers.md) | What multiplied the work after a failure or a flood: repair, 404s, and a lag that nobody heard of. |
| [shedding.md](shedding.md) | Which calls an overloaded node turns away: five doors, measured. |
| [overload-simulator.md](overload-simulator.md) | Processors and uplinks in the simulator, and the collapse that they show. |
| [storms-third.md](storms-third.md) | The storms judge by the contract alone, and the one false 404 that no rule can avoid. |
| [service.md](service.md) | Doubts that no lost disk explains: clustered ids, unbelieved followers and full disks. |
| [finishing.md](finishing.md) | Only the start of a change of keepers waits for the budget. |
| [shape.md](shape.md) | Reading it all as a newcomer: what was reshaped, and two fragile tests. |
| [flakes.md](flakes.md) | Tests that failed by luck, and the bug behind one. |
| **Using and running it** | |
| [front-door.md](front-door.md), [dev-and-page.md](dev-and-page.md) | Who may call the API; `driftwood dev` and the web page. |
| [courses.md](courses.md) | Large files, folders and names, out of blobs. |
| [editions.md](editions.md) | Names that open without a quorum, never go back, and withstand a flood. |
| [witnesses.md](witnesses.md) | Why two keepers sign each note, besides its author. |
| [orders.md](orders.md), [upgrade.md](upgrade.md) | Revocation and takedown; rolling upgrades. |
