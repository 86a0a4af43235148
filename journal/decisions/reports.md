# Making reports cheap, and having large fleets wait

This is the second attempt to bring changes of configuration under the limit on maintenance. [The first](blocks.md) changed who leads, and broke storms. This one leaves the protocol's shape alone.
**It does not reach the limit either.** All figures are simulated, and from one seed of the trial `shocks`.

## Where the bytes went

We counted every report by why it was sent. With 120 keepers, in KB for each keeper, sent plus received:

| The minute of | Asking first | Proposing, opening, retiring | Members' own reports | Asking witnesses | Searching for the silent, and calling them |
|---|---|---|---|---|---|
| A lost fifth | 14 | 53 | 2 | 1 | 13 |
| A split | 55 | 45 | 3 | 49 | 81 |
| Its heal | 55 | 140 | 30 | 182 | 38 |
| Every lab restarts | 16 | 62 | 98 | 0 | 6 |

We had expected wave upon wave of proposals. There is about one for each leader and event, and it costs 50 to 60 KB, which fits. The rest was waste around it.

## What was cut

| Change | Effect |
|---|---|
| An heir reported to each of its leaders every few seconds until it was replaced, with every member spelt out. It now reports once, and only if the leader has not called first. | Members' reports after a restart: 98 KB, then 12. |
| Four witnesses were asked at once about a list that a node could not judge. They are now asked in turn. And a leader's list needs none if its members are in lists that the node already believes. | In a split: 49 KB, then 9. |
| A leader that took over several ranges spelt out 24 members for each. A report now spells each member once. | A further list takes under a sixth of the first one's bytes. |
| Among 106 nodes a split left 11 labs on a side, so every laptop was drafted. Laptops now wait five minutes while six labs are in reach. | The heal's worst minute was 20,812 B/s in a run that drafted, and 5,860 after. |

## Who waits for the ceiling

| Option | Outcome |
|---|---|
| Nobody, as before. | With 120 keepers the heal's worst minute is 18,660 B/s after the first two cuts above. |
| Every leader with 16 followers or more, unless puts are refused. | One storm of 300 was still in doubt after 75 s. |
| In every fleet, count reports against the ceiling, and let only the start of a change wait. | A term of power cuts among 24 labs failed on 12 seeds of 12. The waiting was not the main cause: the reports took the room that gossip needs for its bursts, so views were late. With room spared for gossip it still failed on some. |
| Ask each follower once whatever the room, and pace the rest. | Those first calls are most of a shock's cost, so the peak hardly fell. |
| **From 500 nodes on, count them, and let a leader wait unless puts are refused.** | Kept. With 2,400 nodes see below. Smaller fleets behave as they did. |
| Do not fork a list in a split while puts still have a quorum. | Not built. It would save the most, but a second failure in those minutes would stop over a third of all puts (reckoned). |

The worst minute of any node among 2,400, in B/s. The second row also has the overlay's changes of the same day.

| | Cold start | Restart just after it | Crowd | Fifth lost | Its return | Split | Heal | Every lab restarts |
|---|---|---|---|---|---|---|---|---|
| Before | 66,925 | 109,624 | 21,012 | 8,212 | 7,128 | 22,783 | 42,648 | 28,552 |
| After | 27,395 | 26,013 | 25,371 | 9,388 | 7,854 | 11,181 | 11,566 | 14,051 |
| With heirs not waiting, and more of the overlay's changes | 19,357 | 36,805 | 7,805 | 7,467 | 7,196 | 8,766 | 12,466 | 13,110 |

In the second row the three in the middle got worse, because the cold start's changes are now still being made then. Among 1,200 nodes every put was taken through a split and its heal, and all 404s were back 61 s after it.

## What is left

- Only the caller waits. After a boot an early member is still called by hundreds of leaders, and must answer them all for puts to work. A tree of ever narrower lists would spread that.
- The keeper with the lowest id leads two ranges, since a range cannot wrap. In a small fleet it is usually the busiest node.
- After a restart of every lab, heartbeats and lookups in transit fill the ceiling, so lists of heirs stayed for minutes. An independent check then lost a campus in that time, and puts needed the operator.
  So a keeper with heirs in its lists no longer waits.
- Storms have at most a few hundred nodes, so only trials and one story exercise the waiting. With it forced on, under 80 storms showed no loss or false 404, but in two a drain took too long. That is not traced.
