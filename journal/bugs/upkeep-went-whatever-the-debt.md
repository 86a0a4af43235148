# Upkeep went whatever the debt (open)

**Who found it.** An independent check of the promises, on real processes: 13 KB/s after flapping cuts among 27 nodes.

**Cause.** Work on configurations and key records waited 2 to 40 s for room, and then took 24 KB whatever the debt, again and again. `Vital` work does not wait at all.

**Tried, and taken back (c37befe8).** The overdue work of leaders and of pulls needed room like work for which puts wait. To make up for that, the urgent priorities kept 800 B/s for the seconds to come, where the rest keep 1,500. So they had more at once, and no more in a minute.
`TestOverdueWorkTakesNoMinutePastTheLimit` passed. But overdue work could wait for up to a minute in a full account, and had only its floor while other work kept the account full.
That commit also held the ring's fix, and [two trials and two storms failed with it](the-ring-behind-busy-uplinks.md#taken-back-once). Only the ring's fix has returned. The bound was never tried alone, so it is not shown to have caused them.

**Mended in part.** Every report now needs room (until [blocks](../decisions/blocks-of-keepers.md)), `Vital` ones too, and a change is priced whole before it begins. A leader gathers a campus's reboots for three seconds, where each power cut made 1.7 changes of every list.
The tests are `TestNoReportsTakeAMinutePastTheLimitBesideACalm` and `TestOtherWorkCannotKeepAChangeAwayForItsFortyRounds`. Simulated, flapping cuts fell from 5,212 B/s to between 4,066 and 4,616, and a power cut every 11 s from 11,036 to 6,314.

| Tried | Outcome |
|---|---|
| No overdraft at all | Six storms of about 250 had puts or 404s late. Holders' checks, call-ups and lookups had kept accounts 100 to 490 KB in debt. |
| The ceiling's own floor of 100 B/s, and then one of 400 | Pulls had used the first up. Under the second, a round of 60 followers took 45 s. |
| A floor that counts only what goes without room | Work that never ends took 5,390 B/s. |
| A floor only after 40 s | A patch night fell from 6,422 to 5,589, and storm 80000113 was late. |
| Lists of five to eleven wait until they are still, as longer ones do | Laptops that left 10 s apart took a quorum along on half of the seeds. Taken back. |

**The cost.** Where campuses lose power every 11 s, lists no longer keep up, so the operator must vouch. With no vouch, 22% of puts were taken, and before all were.
In a rolling reboot of real nodes a lab waited 9 s for its votes on average and 24 at worst, where it had waited 3.5 and 7.

**Still open.** Reports still have a floor of 1,500 B/s that no debt stops: after 20 s while puts, 404s or votes wait, after a minute otherwise, and at once after a write-off or a restart, or beside a crash loop. The 40 rounds cannot be kept without it, as long as other work does not wait.
A change that has begun is seen through. The keeper with the lowest id leads two spans, and pays nearly double. Patch nights take 5,000 to 7,900. In `shocks` with 2,400 nodes a split took 6,358, its heal 6,158, and a reboot of every lab 6,873.

**Searches for keys** no longer go whatever the debt either. After ten seconds one may take all the room but gossip's, and else has the floor of `Puts`. Its source can no longer name a priority that needs no room.
`TestOverdueWorkTakesNoMinutePastTheLimit` passes, in the form that it had in a7e9667f. As restored later, it asked for two thirds of a minute before the work was overdue.
[Relays](notes-were-relayed-to-keepers-that-had-them.md), [gossip and holders' checks](a-cut-passed-for-a-restart.md) and [the roster](a-campus-began-with-its-one-keeper.md) waste less.

The worst minutes on real processes, in B/s by the nodes' own meters, each measured once. The first run shared its cores with other work.

| | At 67a7643f | At 769e6604 | At 3ec9e619, on another seed |
|---|---|---|---|
| Cuts, and then flapping ones, among 27 | 15,340 | 7,246 | **5,818** |
| A mix of faults among 34 | 9,485 | 8,120 | **7,337** |
| Campuses that reboot, and deaths, among 24 | 5,394 | not run | 4,110 |
| Eight labs with 10,000 blobs become 32 | 7,177 | not run | 4,029 |

Of the last mix's worst minute, gossip took 2,750, checks of copies at risk 1,400, reports 1,000, and repairs that delivered nothing 390.

The rest of this page is from before that.

Measured once on 27 real processes, the worst minute after flapping cuts fell from 9,377 to 7,675 B/s, in a build with the bound, on members' reports too. Today's program has no such bound.

The worst minutes in B/s, simulated on one to four seeds. The flapping cuts have 24 labs and 6 puts a second. In the power cuts a campus of eight reboots every 11 s, under 12 puts a second.

| | Flapping cuts | Power cuts | Puts and 404s in the power cuts |
|---|---|---|---|
| Before | 11,149 | 13,883 | 94%, 93% |
| Early forms of the bound, with [the ring's](the-ring-behind-busy-uplinks.md) | 5,000 to 6,600 | 10,900 to 11,700 | 95%, 90% |
| `Vital` work needs room at its caller too | 5,300 to 6,200 | 6,800 to 7,300 | 69%, 27% |
| Every call of upkeep waits in `rpc` until both ends have room, holders' checks too | 5,500 to 5,600 | 6,200 to 6,600 | 63%, 20% |

None was kept. The last two both left gaps beside crash loops, and obeyed a write-off late. With the last, busy labs had no votes 80 s after a vouch, and rolled-back copies went unnoticed for over a minute.
The likely reason is that a change needs fresh reports from a whole list, so calls that trickle go stale, and are made again.

With the bound, the largest parts after flapping cuts were gossip (1,900 to 2,600) and holders' checks (1,500 to 2,400). Many of those checks are `Vital`, because a partner that falls silent with news pending counts as restarted.
In the power cuts, configurations take 5,500. One change of every list costs a keeper 35 KB, so five a minute cannot fit beside the gossip. Changes must become cheaper or fewer.
