# The ring by gossip alone

The timer, the digests and the bucket of bytes have since been [replaced](meetings.md), and the open bug is mended.

**Problem.** The ring was meant never to be repaired explicitly. Ours had grown repair between rounds, a joining walk, a merge protocol ("strangers") and death notices,
and it converged as fast with peer sampling switched off. Those shortcuts were also the bursts: 16,115 B/s on a keeper in a cold start, and 6,100 to 6,800 after a loss or a split.
All figures here are simulated, the overlay's alone, with 1% loss.

| Option | |
|---|---|
| Fixed rounds and nothing else | 13 rounds for a cold start and 30 for a twice-wound ring (6,000 nodes, an earlier ablation). A newcomer would need ten seconds, and a dead keeper a minute to leave 52 views. |
| **One exchange, on a Trickle timer** | Chosen, and the only one built in full. A view goes 16 times as fast while it has somebody to ask, and a newcomer's descent is just that. |
| Ages in every summary, and ask the oldest | Not built. By sum it doubles a keeper's view's traffic in the calm, and one colliding fingerprint would make a dead peer young again in all 52 views. |

## Before and after

3,000 nodes, 5% keepers, one seed; each shock comes 30 s after a cold start, so its worst minute may hold some of that too.

| | Rounds to one ring: before, after | Rounds until every list of keepers is right | Worst minute of a keeper, B/s | Of another node |
|---|---|---|---|---|
| Churn stops | 2, 2.5 | 5.25, 14.25 | 4,524, 3,727 | 2,758, 2,008 |
| Half die | 5, 8.25 | 9, 28.25 | 6,143, 3,444 | 2,403, 1,557 |
| A split heals | 0.5, 4 | 7.75, 20.5 | 6,489, 3,697 | 2,576, 1,833 |
| A 40-way split heals | 3, 3.75 | 19.75, **over 45** | 6,776, **5,467** | 2,876, 2,314 |
| Twice wound | 1, 6.75 | 5.75, 33.5 | 13,282, **5,121** | 4,435, 3,234 |
| Cold start | 1, 0.75 | 6, 38.75 | 16,115, 4,866 | 5,260, 3,296 |

Under churn the mean went from 1,695 to 1,219 B/s, and 99.993% of lookups were right. Newcomers were ready after 1.5 s at p99. Fingers fill more slowly: two minutes after a cold start, 47% were on the node's own campus, where 62% had been.
With 10% keepers the cold start's worst minute is 4,449, and the twice-wound ring's 4,671.

**Three aims are missed.** A keeper with many followers can still pass the limit, on handshakes that it cannot refuse. In a mass event a keeper's gossip takes 3,000 to 4,500 B/s for a minute, and not the 2,000 that we aimed at:
52 neighbours cost 750 bytes each to meet. And the lists of keepers take two to six times as long to be right everywhere.

At 60,000 nodes and 10% keepers, on versions from before the last changes, the ring took 4.25 rounds from a cold start, 14.25 when twice wound, and 8.75 after half had died. The worst minutes were **5,422, 6,041** and 4,423.
Causes of the first two were then mended, but that size was not run again. At 20,000 a cold start then took 2.5 rounds, and its worst minute 4,757.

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
- *Leaving storage 90 KB of the ceiling before meeting more keepers.* After a boot the views then had holes for a minute, so laptops thought that labs were scarce, and 60 to 80 of 120 nodes stayed keepers for 70 s.
  With 50 KB left they have resigned after about 26 s. A keeper that is still learning now gives no copy.
- *Excusing gossip's own debt.* The rule that was meant for storage's debts also let a busy keeper pass the ceiling by 40 KB.
- *We had guessed that the package would shrink by a quarter.* It lost 392 of 5,081 lines, part of them with the lookups' retries. The four shortcuts were smaller than they looked, and summaries, the timer and the ceiling took their room.

## A second independent check

"overlay: build every view by one T-Man exchange on a Trickle timer, under the node's ceiling" and its successors lengthened the tests' time limits. Somebody who wrote none of it ran those tests on 20 seeds,
with no limits, and then cut each limit to what the tests' own seed and at least 17 of the others meet. All times are in seconds.

| | Limit before the rewrite | After it | Median | Longest | Limit now |
|---|---|---|---|---|---|
| A fleet of 120 is right after it has grown | 15 | 40 | 16 to 21 | 26.5 | 30 |
| A silent keeper is missed | 10 | 15 | 10 | 19.25 | 13 |
| A sleeper is forgotten | 10 | 15 | 10.5 | 15.5 | 14 |
| The lists empty | 10 | 15 | 10 | 15.6, and once never | 14 |
| A change of role is known | 1 | 5 | 2 | 3.75 | 4 |
| Most keepers resign | 2 | 40 | 22 | 36 | 35 |
| The lists fill again | 10 | 40 | 12 | 23 | 25 |

**The system is slower than it was, and these tests are weaker.** None of the limits is a promise. The nearest one is 40 rounds, or 80 s, for the successors, and every limit is under half of that.
But storage waits for these lists. With `-seed` 3, 5 and 6 a dead peer outlasts even 15 s in one list, and with 19 the other nodes take 9 s to hear of a role, where 5 and 6 are allowed. Nobody has traced those.

**One bug is open.** With `-seed 19`, one node still lists 14 keepers three minutes after all have died. It had dropped its source to draw lots again, no neighbour could name another, and it never polls its own list.
By the code that lasts until a neighbour knows a keeper again. Polling the list in that case emptied it in 15 s. But it also changes ordinary runs, and has only 120 storms behind it, so it was left out.

- **The node's tests** now gossip at the real round length, and their waits are as long as they were. That is no weaker.
- **`tman_test.go`** has a successor for each test in `topology_test.go`. A silent member is evicted within about 4 s, where the old test allowed 2.1.
- **The orders' tests** had been given a ceiling that was refilled at every step, and that hid a bug. With a real one, a partner that kept asking for pages held a newcomer back for 62 s, where 8 are allowed.
  A node that is catching up now serves no pages, which makes it 3.8 s, and every test runs under the ceiling. A book too long for one minute's room has not been tried against such a partner.
- **The door's tests** went with the door. The new one pins the order of refusal, and the test of one pause has moved to `rpc`. It guards no promise: that a flooded fleet goes on working is for the trial `floods` to show.
