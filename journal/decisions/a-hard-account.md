# A hard account for upkeep

## The problem

[The one account](one-account-for-upkeep.md) counted every byte, but did not bound them, and **this does not quite either** (see the end): on 6,000 real nodes the worst minutes were four times the limit.
A simulated fleet of 1,200, with every datagram booked by its kind, showed three causes besides the changes of configuration that did not wait.

- **Strangers could not be refused.** A hello has cost 300 bytes before its callee can say no. A join address spent 245 KB of its first minute on newcomers, and 116 KB when its campus came back.
- **A peer's word was coarse and short.** Five bits named the work that had no room, were believed for four seconds, and said "full" to changes of configuration only when it was too late.
- **Half of the minute was kept for the future.** Only 137 KB could go at once, and an event wants about 170 in its first ten seconds. That is why overdrafts had been needed.

## The invariant

A node begins only what fits its own room. A peer that has heard that there is none stays away, so each overshoots by one exchange. A stranger asks first.
What cannot wait must stay under the 1,500 B/s that the account keeps for each second to come.

## What each change gains

Simulated, one seed each, in KB of a lab's minute. The fleets have 600 to 1,500 nodes, and are not always the same before and after.

| Change | Before | After |
|---|---|---|
| A join address refers newcomers within a tap: its shuffles and taps in a boot of 1,500 | 342 | 97 |
| Followers stay with their source and rest at once: in a split | 22 | 8 |
| The same, as all labs restart | 33 | 15 |
| A partner that the view has missed is left alone for a minute: in a split | 25 | 12 |
| One notice for a row of dead successors: the mean, and the busiest node | 6, 32 | 3, 5 |
| Few knocks in a large ring: as a campus returns | 15 | 6 |
| Holders sift shared keys by four bytes each (reckoned, for 40 keys) | 1.5 | 0.3 |

Room as a number, and a burst of 195 KB, were not measured apart. With them, `TestUpkeepStaysUnderItsLimitThroughPowerCuts` had no node over on its 16 seeds, twice.

## What failed

| Tried | Result |
|---|---|
| Keepers refuse meetings without room, as the invariant demands | Views lacked 14 of 48 members, laptops were drafted, and `rush` failed. A keeper's mean rose from 3,000 to 5,000 B/s, nearly all of it reports. **A hole in that view costs more than the meeting.** |
| A new keeper lists others unmet, on a member's word and a tap (38fcd0ed, 06eb4d90; undone by 2f349b79) | Its gossip fell from 1,260 to 790 B/s in `rush`, but reports shook the same hands and rose from 860 to 1,220. With the taps there was no gain. It would pay only if no list changed during growth. |
| Slower turns for followers of a full keeper, and copied lists passed on | Stale lists drafted 20 laptops of 60. Fresh lists are worth their bytes. |
| Changes of configuration leave 10 KB more, and callers stay away over twice as long | A returning campus's worst, 5,275 to 5,260. But 404s after a restart fell from 85 to 56%. |
| Handshakes drawn from the floor for heartbeats, at 200 B/s in place of 300 | A mistake: a holder that restarted in debt could ask 14 partners, not 60. Undone. |
| Resumed sessions | Not built. Reckoned: 60 KB of a restart's 220, but only with secrets on disk when both ends restart. |

## What is counted as what

A guest's lookups of its own place, and the checks that holders make after a restart, were booked to clients and to repair. They are upkeep now.
A lab's survey of a list, and its meeting of one more keeper there, stay with the clients: only a get begins one, at most one each, and an idle node makes none. The contract gives following to the clients.
Still uncounted by the node are bounces of storage's messages, and challenges that no hello follows. The simulator's count from the wire was up to 8% higher than the node's on the busiest.

## What is still missed

The worst minute in B/s, measured once on 6,000 real nodes. The second run had neither the sifting nor reports that wait for room.

| | 5e61a2c7 | 01c1dadf | Largest parts of the worst |
|---|---|---|---|
| Boot | 22,599 | **13,835** | Keepers' view, roster, configurations |
| Fill | 6,783 | **5,881** | The boot's last seconds |
| A campus is lost | 5,734 | 4,183 | |
| It reboots | 16,651 | **9,044** | Roster |
| A split | 22,357 | **10,172** | Configurations |
| Healed | 15,985 | **7,286** | Holders' checks |
| Every lab restarts | 13,052 | **8,060** | Holders, keepers' view, roster |

Fewer bytes go to the worst, but many are a little over: 191 to 471 of the 600 labs in the boot, the split, its heal and the restart.
A calm lab averaged 1,731 against 1,369 in `quiet`. That calm follows churn and has puts, so fingers (254 against 53) and heartbeats have not slowed.

The limit cannot hold for the first keepers of a fast boot while they shake hands with their whole view. One that starts among 200 of an eventual 4,000 meets 52 × (1 + ln 20) of them, which is 190 KB.
Elsewhere the flaw is one of order: work that could wait takes the room in an event's first seconds, and what cannot wait comes after it.
