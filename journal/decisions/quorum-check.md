# An independent check of the quorum rule

The promise is no 404 for an acknowledged key, whatever crashes, cuts, restarts and emptied disks, and whatever
rollbacks or clones of one campus. The check is the tests of `internal/storage/quorum`. They run the real package in a
model with no network and no clock, so all figures here are modelled.

## What it found

All four were found by reading, and then shown by a story in `stories_test.go` that fails on the rule as first written.

| Flaw | Fix | Its price |
|---|---|---|
| **A wrong 404.** Members `X X X Y`, by campus. Clones of the three open a new configuration with `Y`, just as after a restart, and a key is recorded on two campuses. The three originals still answer a read by themselves. | A read or a retirement needs two campuses, where there are two. | If one campus has over two thirds of the members and all the others are silent, an absent key gets 503. |
| **A wrong 404.** The same three retire the configuration and are rolled back. Their heirs and `Y` open a rival that no reader hears of. | The same. | |
| **Doubt for ever.** A node forgot a partition with a minimum epoch above the floor. It then could not hand off a rival proposal that it had not heard of. | It forgets only when nothing above the floor is retired, and its minimum epoch is the floor. | While a floor is stuck, old keepers keep their keys. |
| **A wrong 404.** A written-off machine agreed to anything, so a leader could open behind the backs of the living. Keys put afterwards were denied, though the order named nobody who had them. | It counts only when all the rest agree, and only for the newest proposal. | If fewer than a quorum answer, the order must name every silent member, those of proposals too. |

The other choice for the first two was to excuse them. But waiting for one more machine avoids them, so they are no true limit.

The random walks found a duty of the caller. A node may forget only once current members on two campuses have merged its
history. Otherwise all who know that the floor was raised may forget or be rolled back, and the old configuration waits for
nodes that have no say in it. That gives 503, never 404. It can still happen if all those members are emptied or written off,
so recovery is not checked in walks that empty disks, or that both forget and write off.

## What is excused

A key depends on its own voters, on those who opened the configuration that recorded it, and so on back. A 404 is excused only if one of those writes
has one of the promise's excuses, in every configuration that took it (`excuse_test.go`). The model rolls back one campus, so it never needs the second excuse.
The third is never allowed in a [spread](margin.md) configuration. The model has no witnesses, and its puts do not wait for a second campus, so it meets the third far more often than nodes do.

At first a walk had either rollbacks or write-offs, and a machine that was written off was always dead. Both limits are gone.

## Wrong answers that no rule can avoid

In the first two a write-off is true, and stands in for dead machines. The words of the excuses cover neither, so they are counted apart. Each has a story.

**A write-off answers for the dead.** The keepers are not spread. One campus confirms a put and is rolled back, unwitnessed. Another keeper, who never had the key, dies and is written off.
The third excuse asks that every other keeper has answered, and that one has not. But the living see exactly what they would after a power cut that killed one machine, and
a write-off must end that doubt. Waiting cannot help, for nobody else will ever speak. The walks found this one (`TestAWriteOffCannotTellARollbackFromAPowerCut`).

**A write-off confirms a change for the dead.** Of four keepers, three agree to a new configuration across a cut, hand off, and die. The fourth gets their write-off, opens another, and takes a put.
The first side denies it. The first excuse has the opposite case, in which the put rests on the change that the dead confirmed. The fourth keeper must go on, or no write-off would end a doubt.
The first side must go on, or one silent machine would stop every 404. Nobody alive knows of both, until the cut heals. This one was found by reading, and
no walk has met it (`TestAWriteOffCannotKnowWhatTheDeadHadAgreedTo`).

**An independent check** tried to refute both, and could not. The second story alone was not enough: four keepers on one campus are allowed to wait for a write-off, and if the first side
waited for every member there would be no wrong answer. But with a margin of 3 it must go on without a campus, and the same happens (`TestAWriteOffCannotKnowItEvenWithAFullMargin`). Nor can the order's side
wait, for it sees just what it would if the dead had agreed to nothing. In a smaller network it is a choice: to avoid it, each dead machine would have to stop every 404 until it was written off.

The judge had counted apart *any* 404 that rested on a change that a write-off confirmed. It now asks that one of the dead had handed off to a rival. It still takes silence for a cut, having no network, so its
first excuse is wider than the storms'.

**A third** came from the storms: [a write-off names all who confirmed a change](storms-third.md#a-second-false-404-that-is-counted-apart), and whatever followed is lost with them. The check used to book that under the first excuse
if any one confirmer was named, which once hid an unsafe rule. Now that takes a confirmer that lives on. The rest is counted apart, and only if every confirmer is named or rolled back.

The check also went over two changes to the rule. Without the heirs of the campus that was rolled back, a write's voters are a quorum, and those whom a read has not heard are none even with them. So the two share a voter
whose disk has not gone back, and heirs may vote. That holds for any test of a quorum that both sides share and that a larger set passes too, so the smaller quorum is safe as well. Three planted mistakes were each noticed within
seconds: heirs that read as members, heirs that write as members, and reads that keep the larger quorum.

## Bounds and counts

**Quorums meet.** For every configuration of 1 to 7 members, every layout of campuses and each campus as the restored one, every set
of members and heirs that opens meets every set that retires, or the configuration is not spread and has the third excuse: 41,459,648 pairs.
That reaches a margin of 1. Up to 24 members only the worst case is tried: every cut, with clones of one campus on whichever side their originals are not.
With `-scale 40` that is every spread layout: 156,089 cuts with a margin of 1, 1,660,532 with 2, and 80,982,099 with 3. None has a write on one side and a 404 on the other.

**Breadth-first search,** with 64-bit fingerprints, and nodes of one campus taken as alike. Each network has one put, one read and any
gossip. Votes for the put and for a proposal come one by one. The read ends with any set of nodes at once, after the early votes shown.
A clone whose original stops is a rollback. Every history that is reached must also recover, unless a disk is emptied. Only `X` is cloned.
These are from `-scale 10`, which stops at 250,000 states. The default stops at 25,000, which exhausts only `emptied` and `forget`.

| Network | Nodes, first members | What else may happen | States | Steps covered | Excused 404s |
|---|---|---|---|---|---|
| emptied | YYY, 3 | any proposal, an emptied disk | 1,265 | **all** | 0 |
| forget | YYYY, 3 | a given proposal, a node forgets | 10,834 | **all** | 0 |
| restart | YYYY, 3 | a given proposal, a restart | 50,702 | **all** | 0 |
| founder | XYYY, 1 | any proposal, a clone | 240,864 | **all** | 1,639 |
| clone | XYY, 3 | any proposal, a clone | 250,000 | 12 | 14,656 |
| move | YYYY, 3 | any proposal, two early votes | 250,000 | 10 | 0 |
| move of 5 | YYYYY, 4 | a given proposal, an early vote | 250,000 | 10 | 0 |
| clone of 4 | XYYY, 4 | a given proposal, a clone | 250,000 | 9 | 0 |
| rivals | YYYY, 3 | two given proposals | 250,000 | 8 | 0 |
| write-off | YYYYY, 3 | a given proposal, a write-off | 250,000 | 8 | 556 |
| two clones | XXYY, 4 | a given proposal, both cloned | 250,000 | 7 | 6,397 |
| campus | XXXY, 4 | a given proposal, all three cloned | 250,000 | 5 | 8,457 |
| spread off | XXABC, 4 | a given proposal of three, both cloned, a write-off | 250,000 | 5 | 395 |
| spread | XXAB, 4 | any proposal, both cloned | 250,000 | 4 | 30 |
| late rival | YYYY, 3 | two given proposals and any third, a node forgets | 250,000 | 4 | 0 |

The third excuse comes up more often since heirs vote. It used to take a new configuration before they could deny what their old disks lacked, and so more steps.

**Random walks,** from `-scale 40`. They lean towards one large campus. A read is of every key at once, so the last three columns count a key again
each time that it is denied.

| Members | Walks × steps | Writes with a margin of 0, 1, 2, 3 | Reads that could say 404 | First excuse | Third excuse | Apart |
|---|---|---|---|---|---|---|
| 3 | 40,000 × 100 | 427,012; 0; 0; 0 | 194,768 | 851 | 19,530 | 49 |
| 4 | 40,000 × 100 | 258,193; 119,839; 0; 0 | 259,378 | 581 | 9,595 | 5 |
| 5 | 20,000 × 100 | 127,010; 48,926; 0; 0 | 148,778 | 176 | 3,088 | 0 |
| 8 | 4,000 × 200 | 38,759; 47,887; 0; 0 | 53,214 | 567 | 2,596 | 0 |
| 12 | 8,000 × 200 | 42,028; 76,736; 86,030; 0 | 110,278 | 1,081 | 1,019 | 0 |
| 18 | 4,000 × 200 | 18,316; 19,594; 29,056; 37,275 | 54,851 | 484 | 318 | 0 |
| 24 | 160 × 1,000 | 2,680; 2,366; 3,143; 8,730 | 9,875 | 301 | 240 | 0 |

There was no other wrong 404.

## It can fail

A write without its margin is noticed within 70 walks, among 6, 12 or 18 members. The table is from before the margin, and each of its mistakes is still noticed.

| Planted in the caller | States until the search noticed | Walks until one did |
|---|---|---|
| Heirs count as members | 31 | 14 |
| Open at once | 53 | 60 |
| An emptied disk inherits | 515 | 168 |
| Forget before the current members know | 1,026 | not tried |
| Merge a history without its keys | 1,142 | 1 |
| No campus discount | 32,753 | 380 |
| Forget without a minimum epoch | missed: it takes more nodes | 2,459 |

Of ten changes by hand to the rule itself, six were caught at once, and three more now have a story. The tenth lets a voter serve after it
knows of a newer configuration. The model cannot see that, because its nodes hand off in the same step as they merge.

We had guessed that a search would find the flaws. But a read needs three voters, which hides much below five nodes, and the walks
missed the wrong 404s of the large campus too. The check that quorums meet catches them in a second.
