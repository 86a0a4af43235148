# B1: two rings for more than 40 rounds

**Who found it.** Found by an independent review of 7103b56. The second way was found by an independent check of the core.

## A split outlasts its cut (fixed)

**How it showed.** With the `--join` address dead, two lab machines that remembered each other stayed on two rings for up to 286 s after a heal.

**Cause.** A node knocked at one silent peer in five rounds, and remembered up to 64, nearly all of them departed laptops. So the live one had its turn once in 320 rounds.

**Fix.** A node goes through its whole reservoir in 16 rounds, in a fixed order, so that a lost knock has a second turn in time.
It does so only while its ceiling has room for the watch on copies. A ring of more than 128 shares the work of 128, so the cost falls as the network grows.

**Test.** `TestOneRememberedPeerAmongManyDeadIsEnough`. It failed on 3 seeds of 3 without the fix, and passes on 20 of 20.

## A campus that joins through one of its machines (fixed)

**How it showed.** Forty machines joined through one of their own, which alone had the others' addresses. They were a ring of their own for over 150 s.

**Cause.** Each node knocked at a `--join` address once in as many rounds as its ring has nodes. That is enough only if all have the same list.

**Fix.** A node that has not met the ring of any of its `--join` addresses goes through them in 16 rounds.
These knocks wait for no room. An answer's six samples can all lie far from the node, so it also has one exchange of T-Man with whoever answers a knock from outside its view.

**What we guessed wrong.** The first form failed one real run of two, and we blamed a full ceiling. The next failed just as often, with room to spare. A starting node takes any reply to a shuffle
for referrals, so it believed that it had met the ring of its `--join` address. Now only a reply from such an address counts for that.

**Tests.** `TestACampusThatJoinsThroughOneOfItsMachinesFindsTheOthers` failed on 3 seeds of 3 without the fix, and passes on 20 of 20.
`TestReferralsFromAnotherMemberDoNotEndTheKnocksAtAJoinAddress` failed on 6 of 6 with the first form.
Before the last changes, two rings of 250 with one such link merged within 14 rounds on 6 seeds of 6 (simulated). Larger ones were not tried.

## Cost

Calculated, not measured: a knock at a dead address is one hello of about 310 bytes. With a full reservoir that is up to 620 B/s where it was 30, in rings of up to 128 nodes,
80 B/s among 1,000, and no more than before from 2,600 on. A node whose `--join` addresses are all dead spends 10 B/s on each. A node that starts from its memory
shuffles once with a `--join` address, so a mass restart brings those more traffic. No message has changed.

A first form also knocked at remembered peers that were neighbours again, which after a restart is most of them. With it the trial `busy-hosts` failed, at 5,008 B/s in the crowd.
Such peers now leave the reservoir with no knock, and the trial passes. But that minute's bytes were mostly histories (B2), so the new draws may have done more for it than the saving.

## A second `--join` address (fixed)

Once one had answered, the others were tried only once in as many rounds as the ring has nodes. To try them all would triple what a crowd costs its three addresses.
So a node now names its addresses to the one that answers, and the first eight who name an address are told to try it (`sampling/doors.go`).
That costs two bytes an address in the first question, and a shuffle with each address that is rare. A first form knocked there once in 16 rounds, and failed a run in which both knocks were lost. It is now once in eight.
`TestAJoinAddressIsTriedThoughAnotherHasAnswered` and `TestARareJoinAddressIsTriedBesideACommonOne` show it.

## One who remembers, on a large ring (fixed)

A ring of 400 swept its reservoirs at a third of the pace. A node now keeps the full pace while its ceiling has room for the least urgent work, but for eight rounds after a stranger has answered.
That is up to 620 B/s in a ring of any size (calculated). `TestOneRememberedPeerIsEnoughOnALargeRing` shows it.

## One who remembers, and has no room (fixed)

It knocked once in five rounds, since more would pass the limit on maintenance. That was the third patch to the pace of knocks, so the sweep was replaced.
A knock is dear because it is a hello, and nearly every door is dead. A node now *taps* first, with a datagram of five bytes that any node returns, and knocks only where that is answered (`overlay/tap.go`).
It taps at every door once in 10 rounds, whatever its ceiling says.

That costs 105 B/s with a full reservoir, where the knocks took up to 620, or 30 without room (calculated). It adds two kinds of datagram under link version 6. A stranger can tell by a tap that a node is there, as it could by a bounce.
Without room a node still knocks at only one answering door in five rounds, so many live peers of its own ring that are not its neighbours can hold up the one that matters. They leave the reservoir as they answer.

`TestOneRememberedPeerIsEnoughForANodeWithNoRoom` was the expected failure. `TestAStrangersTapsDrawNoMoreThanTheyAreAndTakeLittleRoom` guards the new datagram.

## Behind busy uplinks (fixed)

This was the first half of the fix. [The second](the-ring-behind-busy-uplinks.md) has its own entry.

The trial sizes each campus's uplink by the calm, at 4 to 12 KB/s, with a queue of 200 ms. Any burst is dropped and repeated, and from then on the uplinks are given 5 to 15 times what they carry.
A short queue delays nothing, so few nodes took that for congestion. They evicted live neighbours after eight tries, and spent more on meeting them again. Only the first two tries carried a summary, so most answers taught nothing.

A node now measures the loss, by the tries that live peers' answers take (`gossip/loss.go`). If two in five requests need repeating it gives a peer 20 s, hurries only with its two nearest, and always sends those a summary.

| Simulated, 25 nodes | Seeds with one ring in 40 rounds | The worst uplink is given |
|---|---|---|
| Before | 2 of 16 | 5 to 15 times its rate |
| Patience, but no summaries | 2 of 8 | the same |
| **With summaries (kept)** | 12 of 16 | the same |
| An earlier form of that, with loss counted as congestion in every layer | 7 of 8 | 3 to 9 times |

The last row would also have refused 404s and held back hedges wherever datagrams are lost, so it was not kept. The cost of the fix is that under such loss a death takes 20 s to notice, where it took four.
With 40 s the trial `busy-uplinks` was late in closing the ring over a lost fifth. A first gauge counted every try, and so could take a campus's restart for loss. With it `TestRepairKeepsUpWhileEveryHolderKeepsRestarting` failed once.
That gauge read too low, and [has been mended](the-gauge-of-loss.md).
`TestARingHoldsWhileMostDatagramsBetweenCampusesAreLost` shows the fix on its own seed, and `TestOneRingWithinFortyRoundsOfAHealBehindBusyUplinks` what is left.

## A newcomer that forgot its referrals (fixed)

With the gauge mended, the runs behind busy uplinks that still failed all had one ring but for a newcomer, which had been trying to get ready for minutes.
It tried each referral once, and then had only its `--join` addresses. A call by address alone is challenged, so it crosses the network four times where one by name does twice. And if that address died, it was stranded for good.
It now keeps the referrals among its seeds until it can route. Whether a peer may test it without a third member is drawn by lot, since turns could fall in step with those of the seeds.
`TestANewcomerTriesItsReferralsAgain` shows it. It costs no more calls, as they take turns.

| Simulated, behind busy uplinks | Seeds with one ring in 40 rounds |
|---|---|
| With the gauge mended | 13 of 16 |
| And the referrals kept | 15 of 16, in 16 to 73 s |

## Still open

- **After extreme churn.** At 400% a minute among 100 nodes, 3 seeds of 14 ended without one ring. In each, one node was alone. In two of them no live node knew its address, and it knew
  none that was live, so no protocol could have helped. The third was the case of the second address.
  So it is with `driftwood-sim --nodes 2000 --churn 256 --duration 30s --seed 2`: three newcomers never get ready. The three addresses of each are dead, and no running node has its own. All else is one ring.
- **All restart as guests.** Not reproduced: 48 variants, of 3 to 30 nodes whose firewalls were taken away, each gave one ring in time.

**Since then.** `TestOneRememberedPeerIsEnoughForANodeWithNoRoom` has passed unmarked since bd17770c.
