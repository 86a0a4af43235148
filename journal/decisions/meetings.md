# What gossip spends in trouble, and on what

**Problem.** [Gossip alone](gossip-alone.md) still missed the limit at 60,000 nodes: a keeper's worst minute was 5,229 to 5,564 B/s in a cold start or a twice-wound ring.
And the keepers' views took 15 to over 40 rounds to be right, while storage acted on each wrong one. All figures here are simulated, with 1% loss and 10% keepers, and are of one seed unless they say otherwise.

We counted each kind of message, and its handshakes, for the mean keeper and the busiest. In a cold start of 6,000 a keeper spent 143 KB in 20 s, and then had no room for the rest of its view.

| Where it went | What we did |
|---|---|
| About 40 KB, by subtraction, on cookies. A node challenged every caller for its first three or four seconds, which is when it meets most of its peers. | We cut that to one second, and went back: a hello from a clock two seconds fast could then be replayed to a node that had restarted. The figures below are from while it was cut. |
| 42 handshakes for a ring view of 24. Both sides descended at once, and outer places were filled before the node had found its own. | One descent, one peer at a time. Each view then has a ration of meetings. The ring's is small, and the keepers' is a whole view. |
| The busiest keeper took 44 handshakes from nodes that wanted it as a finger, and the mean one 11. Whoever was known was passed on. | A finger is passed on once for each time that it is heard from. |
| A node without room stopped asking, so it was everybody's longest unheard, and was asked all the more. | It says *spent*, and is left alone. |

## One budget, and one exchange

The overlay had a bucket of its own under the ceiling, with five thresholds, and rules for when either could be overdrawn. It now has only the ceiling's priorities and the rations.
The digest and the second exchange that followed a mismatch became one Bloom filter, at 40 bytes more a request. Trickle's doubling and the detection of mass losses went too:
the node that misses its successor has an exchange with each member of its view. That is close to the death notice that we once removed. But it is the same exchange, only one node makes it, and it waits for room.

| | Before | After |
|---|---|---|
| Cold start of 3,000: rounds until the keepers' views are right, and their copies; worst minute | 14.75, 27.5; 4,449 | 1.5, 9.5; 4,200 |
| A 40-way split of 3,000 heals | 17.75, over 45; 4,328 | 3.5, 15; 4,103 |
| Twice wound, 60,000: rounds to one ring; worst minute | 15; 5,290 to 5,564 | 4; 4,993 |
| Cold start of 60,000: rounds to one ring, to right views, to right copies; worst minute | under 9, not noted; 5,229 to 5,435 | 3.75, 4.75, 10; 4,970 |
| Whole nodes, 6,000 started within 3 s: rounds to one ring | not run; over 20 in another cold start | 1.5 |
| A dead keeper is out of all views, among 120: median | 10 s | 7 s |
| Whole nodes, 400: mean B/s in the minute after every lab restarts, and the lookups of the busiest node | 3,751; 8,200 | 2,888; 2,300 (with cheaper reports too: 2,242; under 1,000) |

The rows are from several commits on the way. A keeper's calm gossip is about 1,600 B/s, and another node's 950.

## Lookups for upkeep

They are not rationed where they land. We took away their three largest sources instead.

- A restarted keeper looked up each of its leaders while its own view was filling: 928 lookups among 80 keepers. It now remembers its view, and waits the two seconds that it takes to confirm that. None was left.
- Thousands search for a network's first members. A search now ends at the first of the member's neighbours.
- A first member looked up every leader of the ring, one by one. One window names 24. In a young network of 200 laptops the busiest node's lookups went from 6,100 to 2,200 B/s with this and the last.

## What did not work

- *Holding the keepers' picture back while the view changes,* for up to 4 or 8 s. We expected fewer changes of configuration. With 400 whole nodes the busiest keeper's reports in a heal were 14,806 B/s without it, and 22,806 and 20,257 with it.
  Leaders already wait for a list to settle. It was a dozen lines, and was never committed.
- *Fingers that yield when they are crowded, with no ration on passing them on.* In a fleet that started from nothing, the busiest node took 484 handshakes for that.
- *Stopping the keepers' view without room.* At 60,000 one view in twelve stood still for half a minute, and the busiest node was met by the others all the same.
- *No list from a keeper that is still learning,* even if it has no room to finish. Its followers then kept lists that were far worse than its own.
- *Answering a filter that still has a silent peer with a request.* Of 60 deaths, 4 took over 10 s to be known, where it had been 6. That is noise.
- *Taking the successor's list in place of a keeper's copy* would remove the followers' handshakes, and was not built. When all keepers die, such lists would go round the ring for ever.

## What is still missed

- **The limit does not hold at 60,000.** A node cannot refuse a handshake. With the three seconds of cookies back, a cold start takes **5,509 B/s**, which is no better than before,
  though the views are right after 6.25 rounds and the copies after 11.5. The twice-wound ring was not run again, and its margin had been 7 B/s.
  While the keepers' view stopped without room, a cold start took some 250 B/s less, but 25 rounds to right views. We chose the views, since storage pays for each wrong one.
- **A one-way cut has become dearer: 6,723 B/s** at 60,000, where it was 5,022, and 5,365 at 2,000, where it was 4,527. Every view now asks all its silent members at once.
  Followers that try their lists in ring order also all end at the first keeper after a silent run. In the order of the lot, two seeds at 2,000 took 4,922 and 4,605, for 5,365 and 4,668.
- **`first-start`,** a new scenario, misses it: when 6,000 start within 3 s from each other's addresses, the first few take 6,764 B/s. There is one ring after 1.5 rounds.
- A restarted node still forgets what it has spent. If it remembered, its view would fill at the calm pace just when puts are waiting for it. What a restarted node bounces is charged to nobody.
- With whole nodes, reports still take a keeper past the limit after most shocks. The mean at 600,000 was not run.
- The overlay lost about 250 lines, where we aimed at 600.

## The tests' limits

| In seconds | Before gossip alone | With gossip alone | Now |
|---|---|---|---|
| A fleet is right after it has grown | 15 | 30 | 15 |
| The lists fill again | 10 | 25 | 10 |
| A change of role is known; a new keeper | 1; 1 | 4; 4 | 1; 4 |
| A sleeper is forgotten | 10 | 14 | 12 |
| A silent keeper is missed | 10 | 13 | 13 |
| The lists empty | 10 | 14 | 14 |
| Most keepers resign | 2 | 35 | 25 |

These tests begin seconds after a boot that has used up much of the ceiling. After a calm minute, 59 of 60 dead keepers were missed within 10 s, and the last in 10.05.
