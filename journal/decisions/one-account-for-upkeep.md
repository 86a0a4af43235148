# Quiet upkeep, under one account

## The problem

Among 6,000 real nodes a calm keeper spent 3,226 B/s, and the busiest 28,666 after every lab had restarted. Bytes were booked in eight ways, several of which took no room,
and a fleet of under 500 ran other rules than a larger one. A node could say "later" to storage's calls, but nothing else held back for it.

Figures are simulated with 1% loss, on one seed, unless they say otherwise. Changes of configuration were made cheaper at the same time, so totals show both.

## Quiet

Trickle slows a check for as long as it finds nothing. That is only free where news has a faster way, so each slowed check got one.

| Part | Before (measured, 6,000 nodes) | Calm now (300 nodes) | The faster way |
|---|---|---|---|
| Ring | 363 | 195 | Notices. What is left is the watch on the successor |
| Keepers' view and its followers | 785 | about 270 | Notices; a keeper wakes its followers |
| Fingers | 276 | 53 | None, so they slow only after a minute without any death |
| Heartbeats | not metered apart | 170 | Gossip flags a young process; whoever loses a copy sees its digest change |
| Orders | 64 | 60 | Not slowed: a rumour misses one node in 400, whose next exchange must come within a takedown's 10 s. It would save 30 B/s |

In the trial `quiet`, with a tenth of the nodes keepers and a trickle of puts, a keeper's mean is 1,263 B/s at 600 nodes and 1,369 at 6,000.
Sessions had to outlast the pauses, or every check would have paid a handshake.

**Notices.** The node that missed its successor used to have a full exchange with each of 52 members, who inferred the death from a Bloom filter. It now sends each 70 bytes.
With the cheaper checks that came with it, keepers' exchanges in the minute of a lost fifth fell from 59 to 42 KB, and in a split from 71 to 55 (400 nodes).

**Knocks go by name first.** One by address draws a challenge. When a fifth returned they fell from 14 to 9 KB.

## The account

One sliding minute, five priorities, and five bits in every message that say for which of them the sender has no room. A refusal costs 130 bytes or more, and a heartbeat 190,
so only the callers can keep a node under its limit. Small requests are never refused, which deleted the heartbeat's handling of "later".

| Tried | Result |
|---|---|
| Strict priority for everything | A boot of 3,000 nodes got no configuration at all. So work for which puts wait is charged, but waits two seconds at most. **The account is not hard for it.** |
| A line inside `rpc`, in which calls wait for room (49cf4b68) | Never used: a report goes stale in line, and its caller can ration it better. Deleted. |
| The account outlasts a restart | Needed, since the promise is the machine's. But where all holders restart every 36 s, views had 10 of 24 members after 9 s, and blobs fell to one copy on 3 seeds of 4. |
| So each process gets its first 70 KB | Still 3 of 4: other bytes used that up. |
| **So floors are drawn on first,** for answers too | 0 of 3. A floor that is a last resort adds to a full minute. One that is used first adds only to somebody else's debt. |
| Holding back checks and meetings of the keepers' view too | Changes of role were late. They are cheap for the receiver, and finite. |
| Routine work leaves 80 KB, not 55 | No clear gain (the worst minute of a return, 5,796 and 5,626), since routine work is small. Guests lost their fingers' upkeep, and had late lists on 9 seeds of 12. Undone. |
| **Overdue 404s wait while the minute is quite full** | The heal in `consortium` at 300 nodes, 6,374 to 4,951 (puts waited too in that run). Puts do not, since a boot is always full. |
| Puts and rebooted members wait for a full minute too, with 40 KB to spare | The best for upkeep: `shocks` at 400 nodes, 5,426 at worst after the cold start. But `roll-out` refused puts after 10 s. With lists that are outrun excepted the gain was gone (6,467), and three stories of reboots failed. Not taken. |
| Callers hold changes back from any peer that lacks room for them | Worse: the heal 6,526 against 5,232, the restart 6,894 against 6,327. The work goes anyway when its patience ends, and then falls into the next event. So only a full minute keeps it away. |
| Relays three times as far apart while short | A rehearsed split of 300 nodes, the busiest thirty: 5,105 to 4,747. Not taken: gets would follow old locations for 24 s, and dropping duplicate relays gained more. |
| **Keepers that restart together wait 4.5 s** | Keepers' gossip in that minute, 1,495 to 726 B/s. A link challenges every hello in its first seconds. Where others have run on it is worse, so there it is off. |

A wrong guess cost a quarter of an hour. After a mass resignation, views were late on 60 seeds of 200 in place of 4. We blamed the lower room and the holds.
In fact each change woke the view at once, past its rate limit, so it met keepers that were just about to resign.

## What is still missed

The worst minute of any node, in B/s. The limit is 5,000.

| Event | `shocks`, 2,400 nodes, 99c8fb03 | `consortium`, the same | 6,000 real nodes, 5e61a2c7 |
|---|---|---|---|
| A fast cold start | **15,569** | **14,201** | **22,599** |
| Churn | | 2,127 | 4,529 |
| A crowd | 3,902 | 4,356 | 3,311 |
| A fifth lost | 4,937 | **5,559** | **5,734** |
| It returns, or is written off | **7,447** | **17,022** | **16,651** |
| A split | **7,465** (the return's minute) | **7,560** | **22,357** |
| Its heal | **6,094** | **5,098** | **15,985** |
| Every lab restarts | **6,612** | | **13,052** |

In the simulated events at most 2.2% of the nodes' minutes are over, and 9% in a cold start. The worst have one of two causes: reports that do not wait, or a returning campus that all hails one lab for its roster.
On real processes small fleets hold: the audit's `shocks` peaks at 3,263 among 106, and forty labs at 4,389 through a cold start, tenfold growth, a split and a restart.
An event's bytes come in its first 20 s, and are nearly all needed, so pacing them within the minute gains nothing. What would is a cheaper handshake after a restart, and fewer exchanges to a change.

## Lists of takedowns

Their sheets were put down to clients. They are upkeep now. A newcomer used to draw up to 2 MB from one partner at once. It now fetches as there is room, and asks about each key meanwhile.
A new list still waits for nothing: paced, 3,000 keys would take over a minute, in which all nodes would either serve them or ask the three that have them.
Lists of short prefixes would fit, but need a new format of order.

## Load

`Lag` is now the one measure of processors, with `Lagging` and `Congested` as its thresholds. One table of levels for all callers was not built.
