# Changing configurations under the ceiling: built, measured, removed

Every keeper leads one configuration and is in 24, so one death costs each of 47 keepers some 70 KB, and a restart of every lab once cost 51,551 B/s.
Beside the gossip, the ceiling leaves storage about 100 KB in a bad minute. We tried to fit reconfiguration into that, and went back.
The limit of 5,000 B/s is still missed after a shock. [reports.md](reports.md) has what was done instead. Figures are simulated unless they say otherwise.

| Step | What it showed |
|---|---|
| Put the protocol under the ceiling as it is. Ask half of the members to back a proposal; send an heir in 5 bytes and a known member in 4. | A boot of 24 had not ended after 75 s. Every leader needs the same few old members. |
| One leader for all of a network of up to 24 ("reconfig: work under the ceiling, with one leader for all of a small network"). | That boot took 2 s and 3 KB a node. But at least 16 of 120 storms failed, most of them among 30 to 60 keepers. |
| One configuration for each *block*: the ring is halved until no part has over six keepers ("reconfig: let a block of neighbouring lists share a configuration and a leader"). | A quarter of the leaders at any size. See below. |
| A leader without room stands down for the next keeper. | The post changed hands every 10 to 20 s, and each new leader asked everybody afresh. |

## What blocks gained

The busiest node's worst minute in B/s, in the trials with 200 nodes and 3,000 blobs:

| Boot | Crowd | Fifth lost | Its return | Split | Heal | Every lab restarts | Restart just after the boot | Laptops only, boot |
|---|---|---|---|---|---|---|---|---|
| 4,534 | 4,304 | 4,443 | 4,568 | 4,490 | 4,898 | 7,015 | 10,030 | 11,760 |

The last three are not reports: a restarted node forgets what it has spent, and lookups are not rationed where they land.

## Why they went

On the same 550 or so seeds they broke 22 storms, and the old design none. With four times the room 1.5% still broke. On real processes
`a-term-of-power-cuts` ended with puts refused. The code had grown by two fifths, where we expected it to shrink. The causes that we found:

- **A round must be paid for whole.** A leader needs 30 to 50 KB for a change, and the gossip takes up to 2,600 B/s in the same trouble. With 30 to 45 followers and
  a long history it never finished, gave up waiting, and proposed again, which made the history longer (storms 80, 136, 154).
- **Fewer leaders carry more.** When 59 keepers shrank to 14, one leader had over 40 former keepers to serve, and they never handed off (1068).
- **Waits that save bytes add up.** Waiting for room, for rebooting machines and for fresh reports missed the nine seconds between two power cuts.
- **Rules took it that a leader stands at the start of its span.** A member whose view ended before the leader refused it for ever (118, 455, 1008).
- **The manual took it that every keeper leads.** Only a leader can name a machine that is back with an old disk, so `write-off` did nothing at 13 of 18 real labs.
- Not traced: 33, 69 and 259.

## For the next attempt

Change one thing at a time, and run a thousand storms after each: our first sixty passed. Make changes cheap first, outside the ceiling, and ration them last.
Then reserve a whole round's bytes before proposing, and let the gossip yield to it. Save the last minute's spending across a restart.
After a jump by a factor of *k* each old member answers about 6*k* leaders even with blocks (reckoned); a tree of ever narrower configurations would spread that.

Two things stayed. The ceiling counts the minute itself: as a bucket of 60 KB it was emptied by a boot's gossip, though the minute had 200 KB left.
And a "later" holds up only work that is no more urgent. To say it costs 250 bytes and to answer 340, so small calls are best rationed where they start.
