# The model of freeing, and what it changed

## The problem

Nothing is ever freed. The plan is that each copy says who wants it, and goes once all have signed that they no longer do. An earlier model had checked that with one writer.
It had no quotas, no operator's order, no thief, and none of the rules that came later: [away copies](away-is-not-lost.md), [copies that make way](making-way.md) and [a lasting yes](a-yes-that-lasts.md).
[The new one](../../internal/tag/model) has them. Only its tags were built at first. The rest came later, with [freeing](freeing.md), which added three rules.

## What it searches

There is one blob, on four or five keepers. The property: while a live edition or an acknowledged raw put relies on it, some disk has it.
A request may reach any keeper at any time, often or never, and its answer may be lost or be acted on much later. That covers splits, labs that are away, and refusals for want of room or quota.
Two disks may be wiped or restored, and two more once every holder that wants its copy counts three. An owner's release takes effect at once and with no consent, so that part holds for any clocks.

A stamp is counted in the retirements before it, so any number of editions is covered, but only one or two retirements.

| World (modelled) | States | No loss |
|---|---|---|
| Each of six by itself, in every test run | 16,680 to 254,612 | 4 s |
| Moves and raw puts, with two retirements | 15,462,280 | These seven are the sweep: 17 minutes on a shared core |
| The same with one, on five keepers | 13,069,114 | |
| An assistant, with moves | 4,652,636 | |
| An assistant, with two retirements | 3,164,714 | |
| The operator's order and its undo, with moves and raw puts | 12,227,191 | |
| A thief's release beside the owner's | 2,836,179 | |
| A yes to a wipe amid moves, on five keepers | 4,037,643 | |

Each of 21 rules loses the blob when it is dropped, in 4 to 15 steps. `go test -v` prints a shortest loss for each.

## Where the plan was unsafe

These came from reading the plan against today's code. The model then showed each loss, and that the change ends it.

| The plan | The loss | The change | Built |
|---|---|---|---|
| Tags ride in the vouch before a trim | `ok-to-stop --for-good` has a machine that stays read its copy. If that one has missed the newest tag, it frees the copy, and the wipe takes the rest. No disk fails. | The reading hands the tags over. | Yes |
| Every change that sets a key tags it | To withdraw the newest edition sets no key, and goes back to one that is listed. That may be a refused record which turned up after a retirement, and which nobody tagged again. | Every change to other files than the newest's tags them. | Yes |
| All the holders that repair counts must agree | Behind a cut that is one holder, whose clock may be wrong. | Three keepers must agree, however few are in reach. | Later |
| An undo or a revocation voids a release | A keeper that has not heard of it deletes. | Each of the three has fetched the orders since its wait ended. | Later |
| Nothing on away copies | One that has missed a tag counts as the third copy, so a blob rests at two that are wanted. | An away copy counts only if the digests agreed since the blob's last new tag. | Later |
| Courses are tagged once every *keeper* is upgraded | A v0.3.1 *publisher* names a tree, or reverts, and tags nothing. | Nothing is freed while one may publish, nor until what such have named is tagged. | Later |

One more is not in the model, and has a test: a retirement's record may be taken down. The stamp therefore counts on from the highest record that is listed, and not from the newest that can be read.

## What it leaves out

- It takes a course's acknowledged records to form one sequence, and a publisher to know when it is in doubt. That is the promise of the names.
- A copy has one level in place of a set of tags, so two courses that are both retired are not searched. The second course is a tag that never ends.
- Quotas appear only as refusals, and as two ways of getting them wrong. The undo, a revocation and a new key are one step, so three of its rules are nearly the same check.
- A theft that goes unnoticed for the whole wait ends the promise. Signatures, the answers to gets, syncs and traffic are left to the storms.

## Wrong guesses

- I meant to let a revert skip its tags if the edition is still listed, since every retirement tags those. The refused record that turns up late breaks that.
- I took a yes to a wipe to be no deletion, and so to need nothing.
