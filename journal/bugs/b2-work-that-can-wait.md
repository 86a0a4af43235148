# B2, in part: changes of keepers that could wait, and searches that found nothing

**How it showed.** Upkeep passed 5,000 B/s in growth, a split and its heal even among 40 idle labs, and twice as far under puts. Found by an independent review of 7103b56.
This is the fourth attempt, after [cheaper changes](b2-cheaper-changes.md). **Growth and a single split now keep the limit at that size. Boots and events that follow each other still do not.**

**Cause.** We counted each exchange by why it was made. One change of every list costs a keeper about 1,100 B/s for a minute, and gossip takes 1,800 in an event. So two changes fit, and there was much else:

- Leaders asked while their lists still moved. They then asked again, and followers whose views lagged needed witnesses for what they were told.
- A list that only grew was changed every six seconds.
- In a split all leaders looked up the same silent members at once. One node carried 2,600 B/s of that.
- After a heal a leader began the same inquiry for each follower that answered.
- Under puts nearly every report began a search for records, mostly at a keeper that had merely heard of a key sooner.

**Fix.** Most is in `reconfig/pace.go`, and [the manual](../../docs/design/replication.md) has the rules.

| Change | Why no put and no copy waits for it |
|---|---|
| The leader of a large list asks nobody until the list is still. Members wait as long before they report unasked. | Its change waited for that already. It asks at once if those in view are no quorum, or if a restart may have stopped puts. |
| A list of 12 or more with a margin is still before it drops members. | A campus that returns from a power cut took three changes, and now takes one. |
| Newcomers are taken in once they stop coming. | Only while no member is lost, no margin is gained, and a quorum is still on the list. |
| The node counts all its upkeep, and such a change, or one that only ends a doubt, waits while a minute is nearly spent. | The same. It does not wait after a restart or a write-off. |
| Labs that leave the view together are not called again, and are looked up one in four seconds. One that is only pushed out of the list is not asked afresh. | One that returns shows in the view, and one that has resigned reports. |
| Inquiries about the same configurations wait for the first. An heir's report of its hand-off is not asked for again. | |
| A keeper first tries the other's digest on its own records less the latest few (`keyindex/latest.go`). | A match proves that it has them all, as equal digests do. |

The busiest node's worst minute in B/s, simulated. "Before" is one seed, and "after" two to five.

| | 4 labs become 40 | 40 labs: a split | Its heal, a minute later | `rush` | `young` | `consortium`: a heal | 15 labs: a power cut every 20 s | 40 labs restart under 30 puts a second | `busy-split` |
|---|---|---|---|---|---|---|---|---|---|
| Before | 5,014 | 5,703 | 8,589 | 6,838 | 7,916 | 5,229 | 5,658 | about 9,000 | 13,207 |
| After | 4,426 to 4,526 | 4,360 to 4,699 | 4,777 to 5,042 | 5,408 to 6,059 | 5,452 to 6,377 | 4,140 to 4,208 | 4,899 to 5,206 | 7,008 to 7,234 | 8,801 to 12,098 |

The last two "before" already have the changes to leaders.

Measured on real processes by the kernel's count, on two seeds of the check of the promises: `growth` took 4,704 and 4,664 B/s. In `upkeep` the cold start took 4,381 and 4,255, the split 4,306 and 3,917, and its heal 4,839 and 4,523.
**The restart of every lab a minute later took 5,356 and 6,297,** so P22 is still broken there. The second minute began 45 s before the restart, and probably has a change that had waited since the heal. The first seed was played on an earlier form of the fix.

**What failed.**

| Attempt | Outcome |
|---|---|
| Let a change that ends a doubt wait 30 s from the heal, and not from when the minute became short. | It still fell into the minute of the split's change, or into that of the next event: 4,663 to 5,060 in the heal, and 5,055 to 5,665 as every lab restarted after it, in place of about 4,100. |
| A budget that holds by construction. | Not built, by what was counted. With 24 labs and a power cut every 20 s, gossip, handshakes and greetings take the busiest node 4,800 B/s by themselves. Those carry the ring's 40 rounds and the witnesses, and the changes that replace heirs carry puts. None of it may wait. |

**Still open.** The keeper with the lowest id leads two lists, and is nearly always the one that is over. A boot of 70 takes 5,000 to 5,900 B/s, and a restart of every lab half a minute after it 9,000.
Changes that follow restarts or deaths wait for nothing. Under lag, calls are repeated. Fleets of 500 or more were not measured again.

**Tests.** `TestUpkeepStaysUnderItsLimitAsLabsGrowTenfold`, `TestUpkeepStaysUnderItsLimitThroughASplitAndItsHeal` and `TestAKeeperThatIsOnlyAheadSearchesNothing`. The bounds in `shortfalls_test.go` are lower.
`TestUpkeepStaysUnderItsLimitThroughPowerCuts` is still expected to fail.

**Cost.** No message or file has changed. After a heal 404s come back up to 6 s later, and up to 30 s later where the leader is close to the limit. A newcomer may wait 30 s for its votes, and a minute more there.
A list of 12 to 15 drops a dead member up to 6 s later, and a larger one gives up a full margin as much later. A lab that resigned behind a cut, and never heard that it is a member, is found later by four seconds for each other lab that is lost.
The lowest keeper's reports wait up to 50 ms for each other, in place of 5. A keeper remembers up to 1,024 keys more.
