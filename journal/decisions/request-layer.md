# One way to ask, and one ceiling for upkeep

**Problem.** A failure multiplied the fleet's work. On 6,000 real nodes a split took the datagrams to 5.7 times the calm's, and the busiest node's
upkeep to 55,932 B/s. A get whose holders were cut off cost about 1,000 datagrams. Lookups, gets, puts, polls and repair each chose their own peers
and time-outs, so nothing bounded their sum. Upkeep had a bucket for each kind of work, with bursts of up to 1 MB, and four callers could overdraw them.

Figures are simulated, at 400 to 600 nodes, unless they say otherwise. [docs/requests.md](../../docs/design/upkeep.md) describes the result.

## The request layer

`rpc` moved out from under storage, and lookups became three of its kinds. It has three parts: a call, a `Canvass` that asks peers from a ranked
list, and the table `Peers`.

| Question | Options | Choice |
|---|---|---|
| When is a call given up? | After a time that the caller reckons from the size; or when the callee's count of bytes stops growing. | The count. With a time, a put of 16 MiB at 1 MB/s started five transfers and was refused. It now takes 17 s, which is its floor, and leaves the publisher once (real processes). |
| What does a get do when its holders are silent? | Ask all the keepers, up to three times, and search for each holder; or fail. | Fail. The record proves that the blob exists, and holders keep their records true. |
| How does it know that they are gone? | Look each up, at about 12 datagrams; have the keeper look it up once for all who ask; or have the keeper give the address that it last saw. | The last address. We reckoned that at the consortium's rate a keeper is asked for each absent holder only every 20 s, so searching for all would have saved little. |
| Is each leg of a lookup between campuses sent twice? | That had taken the p99 of a lookup at 1% loss from 187 to 108 ms ([lookup-tail.md](lookup-tail.md)). | No longer. It doubled a lookup's datagrams in the calm, and a get's slowest 1% is made by its bytes. |
| Is a call's first repeat free? | Paying for it bounds the work more tightly. | Free. A node with an empty budget must still get past one lost datagram. So 200 queries that nobody acknowledges now draw 460 datagrams, where they drew 248. |

**Wrong guesses.**

- *A quorum read is a good way to recover from a false list of keepers.* It was, while hedges were nearly free. Once it cost 24 from the budget,
  the trial `hostile` had 97.3% of gets in time: absent keys in doubt had emptied the budget with their own repeats. Asking two other nodes for the list
  costs a quarter as much, and is the get's first failover, so it is free. That gave 99.96% to 99.99% on three seeds.
- *A transfer that shows nothing for a second has stalled.* Three puts that share 1 MB/s each pause for longer than that. Each then asked another keeper,
  which made the pauses longer: 239 s for bytes that need 50. The wait now grows with the number of large puts under way.
- *One budget is enough.* A reader that ignores queries could make a node spend its budget on passing them on. Work for others now has a second
  purse of the same kind ([readers.md](readers.md)).

**A cut-off get** now costs 47.5 datagrams, where the target was 40. Much of that was [a fault of the measure](amplifiers.md#two-faults-of-the-measures).

### What there is to know, before and after

| | At be7d431 | Now |
|---|---|---|
| Ways to retry or hedge on a client's path | 12, of which 4 were budgeted | 6, all budgeted: a repeat, the next peer, a lookup begun again, a search for a holder, a put's further try, a quorum read. The transport of bodies keeps its own. |
| Budgets for those | 2 kinds | 1 kind, with a purse for a node's clients and one for others |
| Gauges of overload | 3 | 2, both in `Peers`: the share of slow replies, and the lag of a node's loop |
| Storage's accounts of bytes and work | 7 | 3, and the ceiling |
| Kinds of token bucket | 4 | 5: `peer.Allowance`, the budget, the gossip's pace and its credit, and a member's share of a node |
| Tables of who is silent | One each for lookups, polls, partners and leaders | `Peers` for lookups, gets, puts and polls. Partners and leaders still keep their own, since they must tell a death from a silence. |

So a client's path is simpler and upkeep is not. The overlay, storage, `rpc` and `upkeep` have about 16,400 lines, where the target was under 14,452.

## The ceiling

| Option | For | Against |
|---|---|---|
| A queue of jobs, drained at a fixed rate | It is what "waits its turn" suggests. | Storage already finds its work afresh four times a second. A queue would hold stale jobs, and be a second place in which to lose one. |
| A fixed share for each kind of work | No kind can starve another. | After a mass failure the kind that matters has a fifth of the room, while the rest lies idle. That is what we had. |
| **One bucket, and a reserve that each priority must leave** | Nothing to keep but one number. | Less urgent work can starve, so the ring's gossip paces itself as well. |

The bucket later became a count of the last 60 seconds, which says exactly how much the minute has left. The reserves stayed.
Changing configurations was put under it, and taken out again ([blocks.md](blocks.md)), so the ceiling does not yet hold by construction.

A node cannot limit what it is sent, so the callee must be able to refuse cheaply. A refusal costs about 200 bytes, and 48 neighbours that each come back
after a fixed 5 s would spend 1,900 B/s on refusals alone. So the callee hands out turns, spaced by what each exchange costs.

**What failed.** When the line of turns was full, everybody was told to come back in 30 s. They came back together, and the same 26 of 50 were always served.
A full line now draws lots. Charging refusals in full let a flood stop a node's own heartbeats, so they cannot take the bucket below the reserve for those.

We first switched the callees' check on before the callers knew "later". They took it for silence, and 58 of 120 storms failed.

## A 404 is still dear

The target was 16 ms of processor time, half of v0.2.0's 32. A 404 asks 48 keepers that the asker has never met, and a handshake costs both ends 0.49 ms together.

| Step | ms | |
|---|---|---|
| Ask for second opinions only when a lookup has not led to the keepers | 25 to 29 | Kept |
| Use the list that the get has just found, in place of a second lookup | 28.6 against 28.0 and 29.4: no gain that shows | Kept |
| Ask only the 18 of 24 that the quorum needs | 22, reckoned | Not built: asking everybody is what lets one honest keeper overrule a rogue |
| Two keepers each read both partitions over sessions that they have, and must agree | 16, reckoned | Not built: two rogues could then cause a false 404, and a reader that has witnessed a rollback could not show it |
| One keeper collects signed ballots | 18, reckoned | Not built: the signatures cost nearly what they save |

At 200 nodes, where most sessions exist already, a 404 takes 15.6 ms. So the target is missed at size, and the cause is the handshake. A cheaper one is the way on: a key share that is used for some seconds would take a quarter off.
