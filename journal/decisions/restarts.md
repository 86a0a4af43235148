# A restarted node has no vote

## The problem

A node that restarts may have an old disk. The first design called it *cold* until it had merged with any one warm node, or, as leader, had heard from half of its
configuration. On real processes that gave false 404s: the warm node had slept through the puts, or the half had all been restored from one snapshot. Clones
voted on both sides of a cut, and the storms had an excuse for that.

## Options

| | Fails when |
|---|---|
| Warm from one peer, as it was | That peer missed the write. |
| A leader certifies a node after a quorum read | A write was in flight across the restart, which needs a bound on time. A hand-off from the forgotten run is still travelling. And a clone is certified as easily as the original. |
| Count starts, and have peers remember the count | The snapshot was taken while the node ran: the next start has just the count that it should. |
| **A member is one run of one process** | Only where no rule can hold (below). |

We had the second half designed before we saw that certifying a node *is* a reconfiguration. So a restart simply makes a new member, and the old one is missing like
any dead one. No flag, no timing assumption, and clones need nothing of their own.

That alone would stop everything after a power cut, when every member is missing. So a restarted node may act as the *heir* of its old self, to open and retire
configurations and never to answer a client. Each count must hold without the heirs of any one campus, since a campus restores its machines together.

## What it costs

- A restart costs 24 reconfigurations, as a death does.
- After all have restarted, one machine that stays dead can leave doubt, if it and one campus make a quorum. With three campuses they do. So lab machines
  replace a dead member at once, where laptops wait for two. Puts go on meanwhile, unless the network has a single campus or a handful of keepers.
- A reimaged campus of seven members or more needs the operator's write-off before 404s return. It could have taken puts while cut off, and nobody can say that it did not.

## Witnesses

If every lab is rolled back, all heirs answer and nobody remembers. But the laptops saw their later life. A witness's bare word would let any member strip every keeper
of its votes, so it returns a stamp that the keeper itself sealed: how many records its log had synced. A stamp from another run that is past the point where this one
began is proof. It rides on every storage message, so a reader's own question delivers it before the vote is cast.

Stamps are kept for the last one or two thousand peers, and saved every four seconds. A node that only gossiped with the keeper never had any.

A keeper that was proved old used to draw a new secret, so that the same stamp would not prove it again after its next restart. But its witnesses then replaced
their stamps with ones that no older image could check, and a second rollback to the same image went unseen. A lab that restores its disks at every boot would do just that. Storm 15578 (simulated) showed it,
as a false 404; we first took it for a case of excuse 3 that the judge had missed. The secret now stays, and a *generation* in the stamp tells the lives apart.
A counter would not do for that, since two lives from one image would count alike. So it is a reading of the clock, raised above any that is known. A disk that was emptied has a new secret, and its stamps prove nothing to an older one.

## What no rule can do

A campus is cut off, takes a put, and is rolled back to a snapshot from after the cut began. Compare a campus that lost power at that moment and came back. Every disk and
every memory is the same in both worlds, and the second must get its 404s back with no operator. So either a cut-off campus refuses puts, or this 404 is false. We take the
put, and wait for a second campus whenever one answers. A network of one campus has the gap whatever we choose. [The model check](quorum-check.md) defines the class exactly.

An independent check then produced this 404 on real processes: one campus of three, imaged while cut off, 442 blobs. We tried to narrow it. A keeper logged that its
campus was on its own, and the heir of such a run handed nothing off. That run then held. But an image from the first seconds of the cut still has no such mark, and in
300 storms the class fell only from 92 answers to 83, in four seeds both times. Meanwhile a plain reboot during a cut came to need the operator, and three seeds ended
with puts or 404s stuck. It is the commit "quorum: have no heir hand off for a run that ended while its campus was cut off", removed by the next.

The one complete cure, where there are two campuses, is to refuse such puts: in `blobs/put.go`, accept only a quorum that is `spread`, and the like in `MayOpen`.
The consortium has asked for those puts, so that choice is theirs.

## A proof that comes just after a write-off

This failed about one storm in 7,000 (14661, and later 2131, 3846 and 7492; simulated). Most of 100 keepers had been rolled back, and the operator named all that were known to be lost.
Two seconds later one more keeper met its first witness, after 86 s as an heir. The order itself makes such meetings likely, for everybody then sends records across the ring.
The keeper was now a lost disk that no order named, so its lists waited for a second order. No answer was wrong.

| Option | Outcome |
|---|---|
| An heir that is still waited for after 20 s greets every keeper in its view | That keeper was proved old 66 s before the order. The seed failed on another, whose witness was across the ring. |
| It greets up to 128, random members too | The seed still failed on that other keeper. Neither was kept. |
| Count the keeper as written off, or as an heir still | Not tried. Either gives up records that the operator has not given up. |
| Send the records later | Not tried. It would only hide the proof. |
| Do not wait for it, and do not count it | All three later seeds passed. **Removed,** for it gave a wrong answer. |
| **`authority write-off` looks again after five seconds, and names it too** | Kept. All five later seeds pass, and run as before up to the order. |

The removed option ("quorum: let a write-off do without a few members that have lost their disks") rested on this: a member that answers with a new disk has nothing left to tell. That is true, and it passed the model check and 30,000 storms.
An independent check then wrote the case down. Three keepers confirm a change. One dies and is named, the other two are emptied, and the later list sleeps. The key gets 404, though the operator gave up one machine and not three.
The model check had booked it under a write-off of a confirmer, which the contract excuses only across a cut. Waiting avoids that answer, so the rule waits again, and the decision stays the operator's.

## Starting afresh

Where no history is left, any order that named a machine which the leader had seen, or the leader itself, used to start one. Storm 7065 showed what that allows: every disk is emptied, an ordinary write-off names three machines that
never had the key, and it gets 404. The contract asks that the order names a recorder, and a leader without a history cannot know who those were. But it can know who was *not*: whoever stayed in its view and brought nothing.

| Rule | Outcome |
|---|---|
| Ignore the names of those that were in the view while the history was missing. | The seed still failed: three leaders were named themselves. And newcomers that had seen the old keepers for a moment before those died could never start. |
| **Ignore those that are in the view, or were for 20 s. A named leader needs the order to name all but under a quorum of its list, or a neighbour to have started.** | Kept. Without the neighbour, an emptied laptop's range stayed in doubt for good. |

A bystander that dies within seconds of the loss, and is then written off, is still taken for a recorder.
