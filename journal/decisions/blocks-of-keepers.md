# A block of keepers shares one list

Figures are simulated unless they say otherwise, and upkeep is B/s in the worst node's worst minute, where 5,000 is promised.

## The problem

Every keeper led a list of its own, so it was a member of 24, and any failure changed all 24. Among 60,000 real nodes one lab spent 56,000 on configurations after a restart of all labs.
We had answered that with waits: an account, floors, five priorities, and heads that led whole blocks while a fleet grew. The waits then [cost votes](votes-before-the-ceiling.md), and taking them away cost bytes again.
A review proposed to have less to say: let about eight keepers share one list.

## The options

| Option | Verdict |
|---|---|
| Blocks drawn from the live keepers | The review tried it. A failure moves the borders, and a leader inherits several lists at once: 8,735 in a heal, against 6,062. |
| The review's design: a block's list begins at its start, takes its copies too, and the grain is a third byte of each keeper's role | Not built. A v0.3.1 laptop cannot parse a longer role, and nobody can know when the last of 54,000 has been upgraded. It drops the three spare bits when it passes a role on, and its fingerprints cover them. Laptops' copies, lookups' windows and the atlas would all have had to begin at a mark. And 18% of old copies would have left their lists for good, each costing its gets a round trip (modelled). |
| Readers look up a block's start | Not built. All lookups of a block would end at one laptop. |
| **Only the key records are shared, by the 24 keepers from a block's middle** | Chosen. Copies, gets, lookups, laptops' copies and the atlas are as they were, and no laptop knows that blocks exist. |

The middle is what makes that work. The ring is halved until no block has over six keepers in either half, so a key's preference list lacks at most six of its block's list, and places 7 to 18 are always on both.
A put takes its six other voters from those places.

Among 6,000 keepers with random ids (modelled, three seeds):

| | A list for each keeper | Blocks |
|---|---|---|
| Lists | 6,000 | 876 to 905 |
| Lists that a keeper is in | 24 | 3.5, and 7 at most |
| The fullest index, against the mean | 1.76 to 1.83 | 1.95, which is 1.6 million of 200 million blobs |
| Of a preference list, those off the block's list | | 1.8 of 24 |
| Records that are fetched once, at the upgrade | | 7.6% |

Copies lie where they did, so `driftwood-capacity`, which models only those, gives the same figures as before.

## How keepers agree on a block

Each keeper's **card** trails the requests and replies of the keepers' view: its run, and its **grain**, which is how often the ring is halved to make its block. Nobody passes a card on.
A partition's block is the finest that the count of keepers in view demands, or that any card implies. So the cards are only a memory, which keeps borders in place when keepers die. The grain is on disk, in a record of the log.

**The old rule is the finest grain.** With blocks of one partition, and neighbours joined that have the same first keeper, the lists are exactly v0.3.1's. So there is one rule, and no second path for old fleets.
A keeper that answers without a card counts as having that grain, and all who see it declare the same. One to two minutes after the last has gone they leave it together, by the calendar. A disk with histories and no grain begins with the finest too.
We chose that over an operator's switch, which somebody would forget, or throw while an old lab is off. If such a lab comes back, its neighbours go back to their own lists until it is upgraded.

v0.3.1 ignores a card in a reply. In a request it would read it as part of the Bloom filter, so it gets one such request, and then none.

A liar can make the blocks around it finer, which costs the upkeep of v0.3.1 there. It cannot make them coarser.

## What was deleted

Heads, with their turns, shares and sparse configurations. The pairing of reports on the ring's two ends, which is only served now. The leaders' five priorities, their floors, and the hold "upkeep has no room".
Only a routine comparison waits for room, for a minute at most, and a former keeper's reports have a quota.

## What it gains

Among 1,200 nodes on five campuses, with 400 copies on each of 240 labs. Both columns are from before receipts, the roster on disk and the larger waves. In brackets are the labs over 5,000.

| | Before, seed 1 | Seed 2 | Blocks, seed 1 | Seed 2 |
|---|---|---|---|---|
| `shocks`: cold start | 5,791 (8) | 6,370 (10) | 5,752 (1) | 5,441 (2) |
| A restart with full stores | 5,726 (66) | 5,948 (193) | 5,867 (11) | 5,825 (16) |
| A fifth is lost | 4,614 (0) | 4,888 (0) | 4,450 (0) | 4,140 (0) |
| It returns | 5,314 (3) | 6,389 (6) | 5,076 (1) | 4,978 (0) |
| A split | 8,487 (49) | 7,350 (62) | 5,942 (10) | **7,537** (4) |
| It heals | 10,299 (118) | 9,006 (116) | 6,483 (19) | 8,055 (15) |
| All labs reboot, and a vouch | 18,229 (all) | 22,571 (all) | 18,457 (all) | 17,233 (all) |
| The mean lab's lists, in the heal | 1,539 | 1,527 | 279 | 296 |
| `consortium`: cold start | 5,896 (10) | | 4,813 (0) | |
| A site is lost | 4,606 (0) | | 4,041 (0) | |
| A split | 7,007 (17) | | 5,628 (1) | |
| It heals | 5,648 (15) | | 5,138 (1) | |

With receipts, the roster on disk and the larger waves too, seed 1 has 4,471, 5,740, 4,107, 4,895, 5,252, 5,798 and 11,078 in the first seven rows. After the reboot 263 labs are still over, and the busiest spends most on lookups, holders and bringing records.
A former keeper's question for a far block's list is a call that it did not make before. That kind of call, which deputies' greetings share, takes 600 of it.
A patch night's mean over eight seeds falls from 6,120 to 5,300, and the worst seed from 6,866 to 6,012. Power cuts 20 s apart take 3,400 at most, and lose their mark, as do three other tests.
Among 70 nodes no event of `shocks`, `consortium`, `lab-restart`, `lab-reboot` or `prices` passes 4,300 on six seeds.

Each step by itself, in `shocks` among 600 nodes on one seed. Cards were not measured alone.

| | A fifth is lost | It returns | A split | It heals |
|---|---|---|---|---|
| Before | 4,643 | 5,037 | 5,616 | 6,512 |
| Cards and blocks, without heads | 4,152 | 4,751 | 4,643 | 5,214 |
| And no change waits | 3,779 | 4,778 | 4,840 | 5,156 |

So the gain is the blocks', and not waiting then costs nothing that one seed can show.
Heads are not missed in `drafted` among 1,200 nodes, the case that they were for. Every partition now takes puts after 55 s, where 3,674 did not. Its worst minute is 14,017, and was 13,219.

## The price

**The worst node is now a leader.** In seed 2's heal it spends 2,150 on the keepers' view, 1,400 on its list, and 1,460 on what is wasted in serving a dozen newcomers their records. It alone serves those, where seven leaders did.
For the same reason a replacement fetches a full index more slowly: among 12 keepers 1.6 million records take **55 s, and took 29**. A night's 8,000 take 5 s, and took 2. Upkeep stays under 2,900 meanwhile.
And all followers search that one leader for the locations that they have missed. One storm with 20,000 blobs was still at that after seven minutes of calm, at 11 KB/s.
Any member could serve most of those pulls, and the leader only the rest. That [was built later](less-upkeep-in-storage.md), and the storm had another cause. Nothing was taken from the keepers' view, which is now the largest part in most events.

A read that may end in a 404 asks 1.8 more keepers on average. A rogue that leads has a say on a whole block, which is the whole ring among 24 keepers or fewer.

## An upgrade, on real processes

[The script](../runs/mixed-fleet.py) starts 60 labs of v0.3.1 on five campuses, and upgrades one at a time, under 20 gets and 4 puts a second through an old laptop and a new one. A lab that was off then returns with the old program, and is upgraded, and at last a campus goes off.
In one run of ten minutes all 11,705 gets were in time, all 2,341 puts were taken, all 1,399 absent keys got 404, and both laptops read every blob back. The lists merged by themselves within 150 s of the last upgrade.

## Wrong guesses

- **That a 404 could go by the preference list alone,** since the six that it lacks are no quorum. That is safe against crashes, and we had built a second round for when it was not enough. But the contract excuses a 404 after an untrue vouch only if every recorder is silent or rolled back, and a live one off the list was never asked.
  Ballots now name the block's list, which a 404 has always had to hear out. Those calls leave at the first answer, and the second round was deleted. `TestNoKeyIsDeniedThatAKeeperOffItsPreferenceListKnows` holds it.
- **That a leader would be woken.** The founder's proposal needs no backer, so no answer came, and the leader slept for two seconds. With seven leaders, another's call had always woken it.
- **That old reports would do for a small change.** In a split a leader saw the first three deaths, took its list for endangered, and proposed on the word of members that were already beyond the cut. A change that does not wait for a still list now asks everybody first.
- **That every lab knows what its partitions wait for.** `status` and a write-off's list of machines came from the node's own leaders, and now most have none. They go by the view and its cards there.
- **That nothing else lived on the leaders' calls.** Every keeper used to poll its list, and so knew who was silent. Without that, repair spent a try on a dead keeper that a lagging view still had. A blob at risk now goes first to keepers that have been answering.
- **That the stories still tested leaders.** A dozen picked any machine for their unfit leader, and passed. Aimed again, and on 36 seeds, they showed that a newcomer with no history never stood in for two leaders in crash loops, and that two loops brought about a change every half second.
- **That a laptop can work out the blocks of a small fleet.** Its copy has no cards. After a fleet had shrunk, a former keeper took the ring for one block, refused the other leaders, and never handed off, which left a doubt for good. A storm found it. It now hears any keeper whose history waits for it.

## A test that the new deal of seeds broke

On seed 3 of `TestRepairHasItsShareAndItsOrderInAnOverload` the five deaths now leave labs on only two campuses, and 367 stranded blobs still have one copy after ten minutes of overload. Twenty more seeds pass, with blocks and without.
With the deaths aimed at the smallest campuses, the code without blocks misses too, on 2 seeds of 8. Stranded blobs take only what clients leave, and that overload leaves nothing. For a while the test allowed that on one seed of its eight. That excuse is gone, since the rule gives such blobs a tenth: it is an open bug, which the test's present seeds do not meet.
[A later trace](repair-outwaits-an-overload.md) showed that they do have their tenth, which is that slow.
