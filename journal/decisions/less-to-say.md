# Less to say

**Promise 5 is still missed.** [Three](one-account-for-upkeep.md) [kinds](a-hard-account.md) of [rationing](a-bounded-wait-for-room.md) had bought under 2%, so this attempt made the work itself smaller, with no new account or wait.
It gains 3 to 8% in returns and restarts, a sixth in a large cold start, and nothing in a small heal. It also found two bugs. All figures are simulated, in B/s sent plus received, with one node in ten a lab. "Before" is aa0f7947, and "after" a7032817.

## Where the worst minute went

Every datagram of the busiest node was booked by its kind, with its headers. The fleet has 2,400 nodes, on seed 1, before. A kind includes the handshakes that it needed.

| Event | In all | Reports | Keepers' view and its copies | Ring | Other large parts | Hellos, welcomes and challenges, with what rides in them |
|---|---|---|---|---|---|---|
| Cold start | 14,976 | 8,303: 1,775 × 280 bytes | 3,747 | 827 | | 3,610: 651 × 333 |
| A fifth lost | 4,626 | 1,106: 391 × 170 | 1,810 | 842 | | 1,800: 322 × 335 |
| It returns | 6,722 | 1,574: 547 × 173 | 1,431 without the copies | 713 | Roster 2,049 | 2,470: 496 × 299 |
| Healed | 7,550, less 1,205 of repair | 3,303: 723 × 274 | 1,858 | 623 | Pulls 516 | 1,170: 190 × 370 |
| Every lab restarts | 6,249 | 2,274: 832 × 164 | 1,895 | 561 | Heartbeats 617 | 2,040: 409 × 300 |
| The split in `consortium` | 12,391, less 3,531 of repair by its own count | 4,263: 572 × 447 | 979 | 543 | Pulls 2,845, relays 1,512 | 320 |

**The floor** (reckoned). A datagram has 54 bytes around it, and a handshake 450 more. A returning lab meets about 130 peers (84 KB), keeps its calm watch (69 KB), tells 24 leaders (12 KB) and sees every list change once (35 KB). That is 3,300 B/s.
An early keeper in a cold start meets 400 peers, which with the calm watch is 5,500 before any list has changed. So no encoding brings that event under the limit.

**The excess** lay in three places.

- A handshake took about 1,000 bytes, where 650 would do. A third were challenged, and sent their hello twice, and a fifth got two welcomes or more.
- The worst node has a second job. It heads a block, leads both ends of the ring, is the first home of a returning campus, or is an early keeper after a write-off.
- Under plain churn it had [a quarrel of heartbeats](../bugs/heartbeats-kept-news-waiting.md) with one partner.

## What each change gains

The gains are taken from the traces, since the worst minute differs by a tenth between seeds.

| Change | By itself |
|---|---|
| A counter is a varint | 3 bytes of every datagram, or 2% |
| A challenged hello is held, and its caller sends only the new signature | A challenged handshake, 1,030 bytes to 700. A returning lab has about 60 |
| One welcome for each hello, and another only if data bounces | 225 bytes each, about 30 times in a return. A lost welcome now costs the data behind it a round trip |
| A proposal is shown to a quorum of each run, and no longer to all who have left the list | During growth, 27 to 35 calls become 7 to 14 |
| Short ids for configurations | 4 to 12 bytes of 13 (reckoned). No gain showed in a boot's total |
| A member that has restarted names members briefly to its old leaders | A reply, 489 bytes to about 170. But one call in five must be repeated after a return, and the total fell by no more than the noise |
| A witness's fingerprints are sought in the rumour too, and a member leaves out the members of replaced lists | Members' repeated calls in a boot, 126 to 213 against 0 or 1. Their bytes fell by a sixth there, and by a quarter in a return |
| After a write-off, an early keeper asks a far leader before it brings an old history | Bodies of 1,200 bytes become 90, and no records are pulled. Six early keepers among 150 had fetched 10,000, and now about 4,000, within their views |
| A roster's page leaves out what its poll has said | Not measured apart |
| News follows a heartbeat's answer | 1,340 B/s at the two holders, while it lasted |

`shocks` with 600 nodes: the mean of the worst minute on twelve seeds.

| Event | Before | The link's three | And the proposals | After | Seeds over 5,000, before and after |
|---|---|---|---|---|---|
| Cold start | 9,461 | 9,674 | 9,810 | 9,045 | 12, 12 |
| A fifth lost | 4,313 | 4,289 | 4,167 | 4,210 | 0, 0 |
| It returns | 5,440 | 5,074 | 4,948 | 5,021 | 12, 7 |
| A split | 5,374 | 5,118 | 4,986 | 4,997 | 12, 6 |
| Healed | 5,137 | 5,268 | 5,239 | 5,121 | 7, 8 |
| Every lab restarts | 5,408 | 5,155 | 5,167 | 5,046 | 12, 7 |

With 2,400 nodes, `shocks` on seeds 1 to 3, and `consortium` on seed 1:

| Event | `shocks`, before | After | `consortium`, before | After |
|---|---|---|---|---|
| Cold start | **14,116 to 17,156** | **12,132 to 13,878** | **18,839** | **14,357** |
| Churn | | | 2,195 | 2,286 |
| A fifth lost | 4,497 to **5,158** | 4,524 to **5,122** | 4,718 | 4,532 |
| It returns, or is written off | **6,135 to 6,722** | **5,926 to 6,538** | **5,243** | **5,469** |
| A split, which in `shocks` has the return's minute | **6,267 to 6,750** | **6,136 to 6,583** | **8,860** | **7,018** |
| Healed | **5,407 to 7,084** | **5,831 to 6,386** | **5,655** | 4,252 |
| Every lab restarts | **5,735 to 6,249** | **5,201 to 5,537** | | |

**Some of each saving is spent again.** Work that waits for room goes when there is more. With the cheaper link, a cold start of 600 nodes had 14% more reports.

**Plain churn.** In the lab's `churn`, the first minute that is judged begins as the last node starts, and so has the boot's last changes. Rehearsed with 2,000 nodes, it took 4,914 to 5,334 on three seeds before, and 4,325 to 6,106 on ten runs with most of these changes.
The worst node is then a head. Later minutes took 3,357 to 4,568. So that line has no margin. It was tried on real processes too, but twelve cores had only 904 of the 2,000 nodes ready after the boot.

## What failed

| Tried | Result |
|---|---|
| A head that lacks some of its block's lists asks two followers before the rest (f85e962a, undone by 8b76d9b2) | Forty followers each spell out the same lists, which is 30 to 50 KB. But the head then spells them out instead: all heads of a boot took 1,160, 1,196 and 1,757 KB without it, and 982, 1,258 and 1,728 with it. |
| Welcoming a hello in a process's first seconds, and having its message sent again | Not built. It saves no more than holding the hello, and a replay would open a session. |
| No fingerprints while a fleet grows | Not built. Half of them then fail, and they pay up to 44% (reckoned). |

A wrong guess: in `consortium` the 404s after the lost site fell from 79 to 48%, which looked like needless gaps. A change of protocol deals the labs anew. On seven runs of both versions, that figure was within 5 points of the share of keys whose two lists had each lost under seven.

## Checks

At a7032817, `make test-simulated lint` passed, and so did 600 storms from 54,100,000. An earlier deal had failed [a story of lag](../bugs/a-lagging-view-asked-the-living-first.md), which is mended.
It had also passed a bound of `busy-uplinks`, with 9,797 for 9,000 as a crowd joins. Five other seeds took 3,487 to 5,191 there, and six took 2,634 to 6,190 before. That was not traced, and the mend dealt it anew.
A patch night in `outages` keeps its allowance of 6,500: twelve seeds took 4,309 to 6,476, and ten were over 5,000.
Two storms that showed open bugs were dealt anew too, and pass with no fix. The sweeps of `make soak` were not run.

## What is left

- **The roster's first lab** takes up to 2,400 B/s as its campus returns, since all its fifty neighbours begin by following the one home that they know.
- **A head** sends each of some sixty followers all the runs of its block, though most have a part in only one or two.
- **A heal** changes each list two or three times, and its pulls of records are mostly searches.
- A callee that has used up an unproved caller's credit shakes hands again, some twenty times in a cold start.
