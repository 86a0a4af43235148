# What storage's upkeep could still leave unsaid

Figures are B/s in the worst minute, where 5,000 is promised. They are simulated on one seed, unless they say otherwise. [The runs](../runs/upkeep-among-6000-with-full-stores.md) have the results of all the changes together.

## The problem, and how it was traced

With [blocks and receipts](../runs/upkeep-with-blocks-and-receipts.md) a split took 5,252 among 1,200 nodes, its heal 5,798, and a reboot of every lab 11,967. A newcomer's pull had become twice as slow.
The trials say which kind of message the bytes go on, but not why. So [a throwaway build](../runs/trace-upkeep.diff) booked each datagram, with its reply and its handshake, to the code that had begun the exchange.

The mean lab's minute after the reboot was then: bringing records 2,000, holders 1,800, replacing records 1,300, the keepers' view 990, and the ring 970.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| A newcomer first fetches records from up to four members, those of its own campus first. The pull from the leader then only proves it | 1.6 million records among 12 keepers | 53 s | **18 s** |
| | The busiest lab's wasted pulls in a split, 600 nodes | 399 | 108 |
| One keeper takes the brought records of all its blocks, and names the next. It passes on only what it lacked. Under a standing vouch they still go to the leaders | The mean lab's bringing, with its lookups, 600 nodes | about 1,700 | about 700 |
| [A restart keeps a lab away](../bugs/a-restart-forgot-that-a-lab-was-away.md) that is so by another's word | The mean lab's relays after the reboot, 1,200 nodes | 943 | under 20 |
| Holders sift an arc unless half of it is missing, and join small arcs | The mean lab's checks at the end of storm 263 | 4,273 | 768 |
| Nobody is looked up on a campus that is dark | A lab's lookups in a split's second minute, 100 labs | 337 | 50 |
| A silent partner is looked up only where both may have moved | Not measured by itself | | |
| No heartbeat goes to a partner that the view has just given up | A lab's heartbeats in the 8 s after two deaths, in bytes, four seeds | 720 to 1,020 | 110 to 450 |
| | The mean lab's holders in a split, 600 nodes | 645 | 559 |
| While over four keepers wait to be met, a meeting carries no summary | The mean lab's view in a restart, and in a split, 600 nodes | 1,719; 1,281 | 1,565; 1,204 |
| Behind a cut a list that takes puts changes at most every 20 s | Configurations opened for eight newcomers, four seeds | 8 | 4 at most |
| A campus waits 15 s for labs that fall silent together | The busiest node's roster as 117 labs restart under 1,080 readers | 2,907 | 398 |
| The roster has 512 labs at most | See below | | |
| A stand-in with a low id has its place by its later digits | The busiest stand-in over the mean, picked from 12,000 laptops | 31 times | 2.0 times |

## The keepers' view has little left to give

A split gives a keeper 26 to 31 new neighbours, and each must speak for itself. At the mean lab those meetings took 460 of the view's 1,150, and their handshakes alone are about 300 (reckoned).
The watch on the successor is 210, the sweep that finds the dead 300, and the rest is retries. At the busiest lab, laptops that move to it add up to 700.
Only copying a view from a neighbour would save much, and that lets one liar mislead 26 keepers. It was not built.

## A leader behind a real cut

Among 6,000 real nodes five leaders on the smaller side spent 3,000 to 6,600 on configurations. Their counters show 5 to 13 opened within 40 s, each for about 25 KB.
All five had had to propose, since some of their partitions refused puts. After one proposal no hold applied any more, so probably each keeper that the slowly filling view brought caused another.
**The simulator did not reproduce it,** in some fifteen splits of that shape among 240 to 400 labs, with puts. So the cause is inferred, and the story that holds the new brake adds the keepers by hand.
In the next real run the four dearest leaders opened two at most in the split, and spent up to 2,000.

## The roster's bound

One campus of 12,000 members with 1,200 labs, started within 25 s, on the overlay alone.

| Labs listed | The mean node's roster, in the first minute and the second | The busiest node's whole upkeep | Members that agree after one minute |
|---|---|---|---|
| All | 1,329; 533 | 7,594; 4,582 | 2,107 |
| 256 | 654; 95 | 6,825; 4,334 | 10,087 |
| **512** | 935; 200 | 5,407; 4,361 | 9,916 |

The last row is of a later tree, with the other changes to the boot. We chose 512, since each of 256 homes would have had to send up to 0.9 Gbit/s at the largest campus's peak (reckoned). A lab that is left out is no home, and is not asked for followed courses behind a cut.
**The labs with the lowest ids were the wrong 512.** They lie together, and the two at the ends had 148 times their share of keys. An old test caught that. The stand-ins had always been picked so, and had the same fault from about 400 laptops on.

When all labs go off for good and nobody reads, the dead are still listed after two minutes, with the bound and without (3,000 members). The busiest node then reaches 7,300 to 7,600.

## Wrong guesses

- **That followers searched their leader for locations** in storms 263 and 62000105. In 263 those searches took 100, and holders' checks the rest: an arc on which a sixteenth differed was checked key by key, and each find refunded its page.
  So locations are still pulled from the leader. Seed 62000105 had already ceased to fail.
- **That holders had lost their lists of records to publish** in the reboot. The records were sound, and the holders misjudged them.
- **That a walk round the ring may begin at zero.** With fewer other lookups, the owner of that position took 6,400 for everybody's first one. Each walk now begins at the node's own id.
- **That a call-up could use the same keepers.** An independent reader saw that a remembered span may have two leaders by then, of whom only the first would be told. No test shows it.

The new story for that walk also found [records that were never brought](../bugs/records-at-the-edge-of-the-view-were-not-brought.md).

## Not built

| Option | Why not |
|---|---|
| Far partners' first heartbeats over four minutes, and none at once for an extra copy | It would save about 560 after a reboot (reckoned), which is not enough, and dead copies would count for longer. |
| Two tries for a heartbeat in a cut, and not four | About 200. But a false miss in a cut makes urgent copies. |
| Reports that name only the members that have changed | It is the next step. Under power cuts nine seconds apart, the leader of 24 labs spends 3,800 to 5,900 on reports. |
| A leader's followers spare it their searches while puts are in flight | On a patch night those take 700 to 900. It touches the order of keys before histories. |
