# The ring behind busy uplinks

**Who found it.** An independent review, with [two rings](b1-two-rings.md). All figures are simulated, with 25 nodes.

**How it showed.** Behind campus uplinks that the calm keeps 70% busy, a healed split was often not one ring after 40 rounds. The uplinks were given four to six times what they carry, and nearly nine requests in ten got no answer.

**Causes, and their fixes.**

| Cause | Fix |
|---|---|
| A link drops gossip as readily as reports, and reports were the largest part of the load. | When one of its two nearest misses a row of requests under heavy loss, a node's ceiling yields for 20 s. Other upkeep keeps only its floors, relays wait, and its peers are told. Only the search for missing third copies goes on. |
| Full queues stretched the round trip, so the successor was asked once a second. | It is asked every 350 ms. |
| A live successor that had been given up had a tombstone, which refused word of it for 20 s. | Under heavy loss the ring's view ignores its tombstones. |
| A newcomer slowed its test of being dialled to one request in a round. | It keeps its pace once a member has answered it. |

| Each with those above | Seeds that were late | The others took |
|---|---|---|
| Before | 2 of 4 | 40 to 50 s |
| Other upkeep yields | 3 of 16 | 13 to 54 s |
| Relays wait, and the other views do not hurry | 2 of 32 | 12 to 79 s |
| The nearest are asked more often, and for longer (not kept: the dead then stay too long) | 1 of 32 | 7 to 45 s |
| Tombstones are ignored | 0 of 32 | 3 to 30 s |
| A shorter yield, only while a nearest peer is unanswered, and the other views hurry again | 2 of 40, one of them a newcomer | 5 to 25 s |
| **As kept:** that yield lasts 20 s, no haste during it, and newcomers keep their pace | 0 of 48 | 3 to 21 s |

**What we guessed wrong.** That yielding would be enough. Clients, repair and gossip alone overfill these links.
A first form yielded whenever loss was heavy, which would have starved a keeper on a bad radio link for good.
And the gauge of loss took a neighbour in a crash loop for a lossy link, so rebooted labs waited 20 s for their votes in place of 9. So the first three fixes go by a second gauge, `LinkLoss`, which leaves out peers that have just restarted.
`TestListsFollowRebootsBesideTwoCrashLoops` showed that.

**Cost.** While a node yields, its changes of configuration get about 100 B/s, so votes and 404s come back after the ring does.
A newcomer that is cut off between its first answer and its test sends three requests a second while it has room.

**Tests.** `TestOneRingWithinFortyRoundsOfAHealBehindUplinksThatTheCalmKeepsBusy` has lost its mark, and `TestOneRingWithinFortyRoundsOfAHealBehindBusyUplinks` allows no late seed, where it allowed four. Both fail without the fix.

## Taken back once

The fix first came in c37befe8, with [a bound on overdue work](upkeep-went-whatever-the-debt.md). Two trials and two storms then failed, and both were taken back. Only this fix has returned.

| What failed | What we found |
|---|---|
| `days`: 5,820 B/s, where 5,800 are allowed | This fix plays no part: no node yields there, or hurries its test. With both taken back (72709797) the trial failed too, at 6,178, and this fix left that figure as it was. It passed again after unrelated changes, so its peak varies from deal to deal by more than its margin. |
| `busy-hosts`: 98.5% of calm gets in time | That did not recur with this fix alone. On a later deal 47% of gets were late after the heal, where 42% are allowed and 27% were without the fix. See below. |
| Storms 70000072 and 70000089 | Both pass with this fix alone. Other changes had dealt them anew by then, so that does not show what broke them. |

No node yielded in that run of `busy-hosts`. The first form had taken restarting peers out of the only gauge of loss, which also slows retries as a fifth of the fleet returns. With that gauge as it was, 34% were late. Hence the second gauge.
The evidence that the first form did harm is weak: over six seeds 12 to 40% were late without it (mean 27), and 16 to 48% with it (mean 30). Seed 4 exceeds the trial's bounds either way.
