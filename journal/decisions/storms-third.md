# The storms judge by the contract

All figures here are simulated.

## The problem

The judge had grown five excuses for a false 404, of which the contract allowed two. It took the quorum rule's word for what needs an operator, never looked at
an acknowledged put's quorum, and excused any lost blob. Two planted bugs passed every storm. Ten of the thirty failing seeds of the last sweep were its own mistakes.

## What it judges now

[The manual](../../docs/testing.md) has the rules. Three choices are worth their reasons.

**Who confirmed what is read from the disks and the wire.** Excuse 3 speaks of the confirmers of a put, and of every change of keepers behind it. We could have asked the
nodes for their tallies, which is less code, but a wrong tally would then excuse its own 404. So the world keeps each history that any disk syncs. A confirmer is a keeper that had synced
the key or the proposal, and whose later message reached the node that decided. The same evidence judges every acknowledged put, which is how a cut-off campus is held to its refusal.

**Where the contract's words are loose, the judge reads them against the system.** A rollback that erased nothing on which the key rests excuses nothing, and nor does an old disk that
has never run. There are three exceptions. A witness must stay in reach for five seconds, since nobody can be asked in no time. A guest is never in reach, since nobody can dial it. And where one campus has two
thirds of a list with a full margin, fewer than a third may take a put, since otherwise that campus and two dead machines would stop it.

**The seeds keep their fleets and faults.** We expected to need a new kind of fleet to reach the larger margins. In seeds 1 to 600 the least margin was 0 in 332, 1 in 118, 2 in 59 and 3 in 91, so we
only added a last blow to the storms that end with a margin of 3. It struck in 49 of them.

Its mistakes, of which the first two are cases in `denial_test.go`:

- A recorder that had lost the key answered, and then died during the get. It was taken for one that could have told.
- A put that was repeated during the get made a rollback look mended.
- Our own, in the first run: a clone was no recorder of what its disk was copied with, so three of 300 seeds seemed to take a repeated put without a quorum.
- Ours too: it held the lists to the promise of a margin of 3 without looking at proposals. In seeds 1077 and 2339 a cut had left one with a smaller margin, whose keepers then died or were rolled back.
  Nobody can know that it never opened, so it needs the operator like any other small list.

## The false 404 that is counted apart

Seed 395 found it on the first day, and so did the quorum rule's own check. The network has two campuses, so its keepers are not spread.

1. Campus A is cut off, and takes a put alone, as the contract requires.
2. All of A is rolled back, unwitnessed, and the cut heals. A keeper on B, which never saw the put, is dead.
3. The keepers are in doubt, because the dead one has not answered. The operator writes it off, and the key gets 404.

Excuse 3 asks that every other keeper has answered, and excuse 1 that the order names a recorder. Neither holds. Now take the same history without the put and with a power cut in place of the rollback. Every
living disk is the same, byte for byte, and so is every message from then on. There the write-off must end the doubt, for nothing else can. No rule can tell the two apart, and waiting does not help:
the dead keeper knew nothing, so its answer would have led to the same 404, which excuse 3 allows.

The judge counts this case on a line of its own, and only where all the rest of excuse 3 holds. It cannot arise where the keepers are spread.

## The limit on maintenance

The trials used to read the nodes' own counters, every ten seconds and only in some phases. They now count the wire, every second. With 200 nodes and no clients, before there was one ceiling, the
busiest minute of a heal took 16,560 B/s on the wire and 13,277 by the node's own count, and that of a cold start 13,042 and 12,258.

## An independent check

Somebody who wrote none of the judge read it against the promise's words. It had only the three excuses, but was wider than their words in six places. Each was shown by a case
in `denial_test.go` that the judge let through, and is now closed.

| Verdict | What it let through |
|---|---|
| Excuse 1, "only cut off" | A write-off of a keeper that had lost power, and never ran again. |
| | A write-off that came long before the cut. |
| | A write-off of a machine that had long ceased to be a keeper. |
| Excuse 3, "has answered since" | Any message counted, even one to a neighbour behind the cut. The keeper must now answer the get, or hand the list off. |
| Excuse 3, "on one campus only" | One small list that was undone excused a put or a change that a spread list had confirmed too. |
| A put has a quorum | A list counted that its keepers had already left, such as the network's first three machines. |

A 404 that is counted apart could also be booked under an excuse, if the blob had been put twice.

The argument for counting it apart holds. The put cannot be refused, since the keepers are not spread and the dead one may die after it. And to say 503 for ever after the write-off
would do the same after every power cut that kills a machine.

Three things remain wider than the words. The judge sees that no other campus confirmed, but not that the others were asked. Nobody is a witness while more than a tenth of the
datagrams are lost, or they are delayed by over 100 ms. And no put's quorum is judged in a fleet with a hostile member, or of over 1,000 machines.

The tests that were edited along with the request layer were read too. Three checks had been lost, and are back: a router asks to be woken, a failed lookup holds no query, and repair keeps
its pace after its first half second. Two limits are looser, since every call now has one free repeat. 200 queries that nobody acknowledges may cost 520 datagrams and take 460, where 248 were allowed.
And a presumed owner is tried four times, not three.

The trials' test passes over the verdicts in `notYetMet`. Nearly all are new, but one hides what used to be demanded: in `boot`, the limit on maintenance in the minute from the 13th second on, which was then read from the nodes' own counters.

The last blow was changed after seeds 243, 327 and 50132 had failed it. To count a cut-off campus as lost is right, for on top of earlier faults that is more than the promise. The wait for restarted keepers is
a change of timing, but those seeds now pass without it too. The storms do not try a blow that closely follows a restart.

## A second independent check

Somebody else, who had written none of the code, read every later change to the judge. Most had made a failing seed pass.

| Commit | Was the old judge wrong? | Is the new one as strict as the contract? |
|---|---|---|
| "hold the excuses for a false 404 to their words" | Yes, it was too wide. | Not quite. A keeper that had left a list counted for it again after a plain restart. That is closed. |
| "count a proposal among the lists that must have a margin of 3 to need no operator" | Yes. A proposal may be open beyond a cut, and a node in doubt must say 503. | Not quite. Any small list excused an order, even one that could be retired. Now only a list that is left does. The last blow is also skipped while a small proposal stands. |
| "judge a repeated put by the lists of its own time, and hear a sender that has since moved" | Yes. It missed true confirmations. | Yes. The added lists were open on a confirmer's disk during the put, and each needs the whole quorum. |
| "expect no repair between strangers on an island, whom nothing could bring together" | Yes. Neither can know an address of the other's. | Yes. It overrates what a node knows, since it forgets nothing, even with a disk. |
| "count a rollback to before a write, though an earlier rollback had already undone it", and "count a put as undone by a rollback to before it, though an earlier one had already undone it" | Yes. In seed 14219 the second rollback, of all 140 disks on the only campus, erased the first one's witnesses too. That is excuse 3. | Yes. A witness of either later life still counts. There are now two cases each way, for a put and for a change. |
| "overload a host until even refusing is too much, to see it drop datagrams" | Yes. No promise says that datagrams are dropped at twice the load. | It tests the simulated host and no promise. It sets no floor: at twice the load 6% of the gets are in time, and 1% were before. |
| "count apart the false 404 that a write-off gives after an undone put, which no rule can avoid" | **No. By the contract's words this 404 is a wrong answer.** | **No, and it says so.** It is no wider than its argument. |

That argument is sound, with one premise: that a write-off must bring 404s back. A network of one or two campuses could keep the contract's words by never again saying 404
for the keys of a keeper that was written off in doubt. We chose not to, so a sweep in which no seed fails can still hold such a 404, and its count must be quoted beside the failures.

Where the margin is 1 or 2, the judge still takes the quorum rule's word for what needs an operator, for puts as well as for 404s.

`notYetMet` now names each phase that fails, where it had passed over whole trials. One more is kept that passed once and failed once, a few commits apart: one ring after the heal in `busy-hosts`.
It no longer hides anything that used to be demanded, for `boot` is again held to the limit from its 13th second. But what it lists are broken promises:
with 70 nodes every trial passes 5,000 B/s in its cold start (5,858 to 18,136), and a heal takes 7,133 to 11,021, or 22,433 behind busy uplinks. On busy hosts as few as 19% of the gets are in time.
Four more passed until "overlay: try every referral until one helps, and knock at the join addresses in turn", and so stay listed: the gets in the calm of `busy-hosts` (100%, then 95%)
and in the split of `busy-uplinks` (99%, then 96%), its crowd (4,554 B/s, then 7,316), and the lost site of `consortium` (4,350 B/s, then 5,264). Any change to a protocol can tip such a verdict.

## A blow that falls on a retirement

The last blow waits until the machines have retired the storm's lists *between them*, and strikes at once. In seeds 7633 and 8655 a list had been opened 200 ms before, and the hand-offs that retired the
old one were still only on the campus that was then cut off. The old list had a margin of 0 in one seed, and a lost disk in the other, so it could not bear the blow. No rule avoids that, since each hand-off is at first on one disk alone.

The blow falls as before. If service does not return, a list that those who are left still wait for, and that nobody could have retired a second before the blow, now counts among the lists that must have a margin of 3.
Such drills have a line of their own in a sweep's output. Seed 19137 looked the same, but there the leader had sat on the news for 15 s. That still fails, and was a bug.

We also tried to tell each retirement to the first keepers of several campuses. No story that we could write failed without it, because the leader already tells the slowest six members, so it was not kept.

## A rollback to before a drain

In seed 8346 a machine drained and was taken away. Then every disk in the network, which had two campuses, was rolled back to before the drain. The lists waited for that machine, and the judge allowed no order,
because a drained machine was never a lost one. But no disk was left that knew of the drain: they are the disks of a network that has had a power cut in which one machine died, where the contract lets a list without
a margin wait for a write-off. Such a machine now counts as lost, and one order must still end the doubt.

## The storms no longer catch a node that heeds no witness

Seed 234 used to, and none of about 1,000 seeds does now. We replayed it with and without the two commits that count a rollback "to before a write": they are the cause. In that seed a witnessed rollback undoes a put, and a later one,
unwitnessed, takes every disk back again. The contract's words excuse that 404. A sound node avoids it there, though not in seeds 14219 and 18897, which is why the judge was changed.
So where rollbacks repeat, the judge now asks less than the nodes can often give.

The planted bug is now caught in a story whose answers only the judge looks at. An independent check found that as strict about the judge, and weaker about the storms, which need a fault that makes witnessed rollbacks oftener.

## Three more mistakes of the judge's

They came up in the next two sweeps, and in each no rule could have given another answer.

- **A list that a rollback brought back** (1879). Three keepers of the only campus were drained and taken away. Every other disk went back to before that, took a put, and was then restored to a later image.
  The put had a quorum in the old list too, so the judge waited for the three to "answer since". But they had left that list before the put, and the later image knew it. Every living disk was as after a plain power cut.
  A keeper that has left a list, and been heard since, now counts whenever that was.
- **A recorder that nobody knows to ask** (4091). Behind a cut, a machine far from the key became its keeper and heard of it. The other side wrote those keepers off, which is excuse 1. Fourteen seconds after the heal a neighbour
  of that machine asked, and got the other side's 404. The judge took the machine for one that could have told, since no cut had parted it from the asker. But it was on neither of the key's lists, and had yet to report to them.
  To ask every former keeper of every key is not possible. Such a machine now counts as silent for 40 rounds after it was cut off from most of those who answered, and an excuse must still hold.
- **A record that came back during the get** (16082). A recorder had been rolled back, and answered without the key. Before the get ended it was restored again, to an image that had the key. The judge looked only at that last disk.

## A second false 404 that is counted apart

In seed 2377 a list of keepers moved on several times, and the last one took a put. Then everybody died who had been in those later lists, or had confirmed the first of the changes. The few who were left knew only the old list.
The operator wrote off its dead members, who had never recorded the key, and the key got 404.

Excuse 1 covers this only if the change was confirmed across a cut that has not long been healed. Take the same history, but let the old list's dead members die before they confirm anything. The living have the same disks, and hear the same from then on.
There the write-off must end the doubt. Waiting does not help, since all who knew are gone for good. So **to write off a whole quorum of a list gives up whatever came after that list**, and not only what those machines had recorded.
Had the order also named one recorder, which the living had no way to know of, the contract would excuse the same answer.

Seed 7808 is the same, except that the confirmers who lived had been rolled back with no witness.

The judge counts it apart only if no recorder could tell, and for some change on each way to the put, the order names every confirmer whose word no unwitnessed rollback has undone. Unlike the first case it can arise where the keepers are spread, but seven or more of a full list must be lost for good, and all 24 of the later one be silent.

## A third independent check

Somebody who had written none of it read every later change to the judge, and to the rule. They found four holes, all closed now.

| Change | Verdict |
|---|---|
| The second 404 that is counted apart | No rule avoids it. But the judge was far wider than the argument: a write-off of the founder covered any later false 404, even with every disk emptied. The order must now have ended a real wait, and nobody who answers may know of the later lists. Those need only be silent, not dead. |
| A keeper that had left a list | The old judge was wrong. The new one also excused a campus that had left behind a cut and died. An answerer must now know the newer list. |
| A recorder that nobody knows to ask | It also covered one that the answerers still listed. What remains stretches the word "silent" for 40 rounds. |
| A write-off that does without emptied members | **An unsafe rule.** [It is gone](restarts.md#a-proof-that-comes-just-after-a-write-off). |
| A drained machine after a rollback; strangers on an island; a second look at the end of a calm | The old judge was wrong, and the new one is sound. Later phases may start 75 s later. |
| A list that was retired just before the last blow | Unavoidable, but one such list waives the whole drill. |
| A second order five seconds after the first | A loosening, though less than the command does. |
| A second rollback of a disk that had written nothing | Within the contract. But in that seed (300150) a node ran for 20 s without meeting its one witness, who was in reach: it greets 16 members, and cannot greet a whole network. **A lone witness that is no keeper of its lists can be missed.** |

## Getting to a clean sweep

| Commit | Seeds | Failed |
|---|---|---|
| 7a87560 | 20,000 | 20, and 2 did not end, since the judge searched every sighting for every rollback |
| f4dc461 | about 8,000 | 4 |
| ebe905d | 20,000 less a few slow ones | 9 |
| 8781900 | 10,390, and then stopped for the unsafe rule above | 0 |
| 0383bae | 20,000 | 0 |

Any change of timing plays every seed anew, so a seed that passes after a fix proves nothing. Each cause was therefore found in its failing run, and has a test of its own in [bugs.md](../bugs/bugs.md).
The fixes after ebe905d were kept narrow on purpose, so that most seeds ran as before. That makes the last sweep no fair sample: one seed in two or three thousand is the rate to expect of fresh ones.

A second reader of the later work found two more faults. The link's challenge after a start had been cut to a second, with its test cut to fit, which let a replay through. And large fleets left lists of heirs waiting.
Both are undone. They also found that the `prices` trial's new measure is sounder but not comparable with the old, and that three limits of the overlay's tests were tightened and then let out again.
