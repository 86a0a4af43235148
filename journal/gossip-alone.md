# The ring by gossip alone

**Problem.** The ring was meant never to be repaired explicitly. Ours had grown repair between rounds, a joining walk, a merge protocol ("strangers") and death notices,
and it converged as fast with peer sampling switched off. Those shortcuts were also the bursts: 16,115 B/s on a keeper in a cold start, and 6,100 to 6,800 after a loss or a split.
All figures here are simulated, the overlay's alone, with 1% loss.

| Option | |
|---|---|
| Fixed rounds and nothing else | 13 rounds for a cold start and 30 for a twice-wound ring (6,000 nodes, an earlier ablation). A newcomer would need ten seconds, and a dead keeper a minute to leave 52 views. |
| **One exchange, on a Trickle timer** | Chosen, and the only one built in full. A view goes 16 times as fast while it has somebody to ask, and a newcomer's descent is just that. |
| Ages in every summary, and ask the oldest | Not built. By sum it doubles a keeper's view's traffic in the calm, and one colliding fingerprint would make a dead peer young again in all 52 views. |

## How a death spreads without notices

A member that has missed three requests is left out of its watcher's summaries. Whoever sees that asks the member itself, and so on. Among 120 keepers, the first view loses a dead one after 4 to 5 s
and the last after 9 to 13. With notices it was 4 to 6. A new keeper is in all views after 4 to 5 s, and a change of role after 2 to 3, where it was under one.

## What is left that is not a round

| Shortcut | Without it |
|---|---|
| Referrals | Three addresses carry 140,000 B/s each in a crowd ([bursts.md](bursts.md)). |
| Knocks, which are shuffles with peers long lost | A split that outlasts the samples never heals (`TestWithoutPeerSamplingASplitNeverHeals`). |
| Copies for those that are no keepers | Each keeper would be watched by 20 to 50 times as many nodes ([keeper-view.md](keeper-view.md)). |
| A node that has changed asks each member of its view | It answers, so nobody doubts it: word of a resignation or a full store would wait for each pair's turn, about half a minute. |

## Overload

A silence counts against a peer only if others have answered requests that left later. A queue delays all answers alike, so behind one nobody is evicted, however long it is, and no threshold has to be guessed.
In the unit test a delay of 7 s, twice what a silent peer is given, evicts nobody. While the node is congested no view goes faster than its calm rate.

## What went wrong

- *"Later" as soon as the overlay's own share was spent.* Most replies are no larger than "later", and the handshake has been paid for by then. So it saved nothing, and withheld the very answers that make others ask less.
  With 5% keepers, some never came out of debt, and their followers never got a list. Now only the node's ceiling refuses, and only large replies.
- *Letting a busy keeper's followers leave it.* Each move cost a handshake at the next keeper, which was then busy too.
- *The first keeper after a gap* got the first polls of the whole gap, which was most of the old cold start's 16,000 B/s. Now a ring neighbour names a source by rendezvous hashing, and there are no leads to follow up.
- *Keepers became the fingers of their followers,* since any reply may fill a slot. They got twice their share of requests.
- *No outer peers without spare bytes.* A keeper's calm traffic was then all of its share, and its view never filled. The calm rate now always makes progress.
- *No hurry at all in debt.* A second shock within three minutes of the first was then swept at one peer a second: at 60,000 nodes the keepers' views were not right in 45 rounds.
- *Offering the dead.* After half of the nodes died, views handed each other peers that they had not yet asked, at three hellos each. A view that has lost many now offers only those heard since.
- *Stopping when the ceiling was in debt.* Storage could overdraw it, and 31 of 120 storms then failed, most with a broken ring. Gossip now goes on within its own share.
- *The link's challenges were charged to nobody.* In a cold start they were 850 B/s of a keeper's 5,200.
- *Knocking in the order of loss.* After a long split all nodes tried their dead laptops at the same time, and the ring took 30 rounds.
- *We had guessed that the package would shrink by a quarter.* It lost 408 of 5,081 lines, part of them with the lookups' retries. The four shortcuts were smaller than they looked, and summaries, the timer and the ceiling took their room.
