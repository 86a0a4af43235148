# Freeing by proof

## The problem

ff820281 [deleted files of live editions](../bugs/freeing-deleted-live-files.md), because holders took silence for consent. Freeing is off. It comes back once a deletion is a proof, as a 404 is: a quorum keeps each want, and a holder deletes only after a poll that must have met them all.

## The rule, and how far it is built

| | Rule | State |
|---|---|---|
| 1 | A key's record has two wants at most. A third wanter, or a record without wants, makes it permanent. | Built: `tag.Wants`, `keyindex.Wanted`, format 8 |
| 2 | Nothing is acknowledged until a quorum has synced its want, and then three holders confirm. | Built: `blobs.addWant`. A stamp that is dead on arrival is not yet lifted |
| 3 | Wants are handed off after the keys, with a coverage of their own. No get, put or 404 waits for that. | Modelled, built and tested, but [only a patch](freeing-by-proof-coverage.patch), since it raises upkeep |
| 4 | An undo, a revocation, a new key or a longer wait exits 0 only once it is a recorded note. | Not begun |
| 5 | Each holder proves for itself, after the wait: it lists the stops, and polls the key's partition and fallback. Every want must be one of its dead tags. | Not begun |
| 6 | A proof is never saved or passed on. It ends after ten minutes, at a pause, and at any claim or vouching. | Not begun. `Inventory.Claim` is the place |
| 7 | The mark is a quorum's write that fails if a want has grown. A get reads both partitions before it says "freed". | Only the get |
| 8 | Quotas refuse no undo, and nobody pays for a retired blob that can never go. | [Built](../bugs/a-quota-refused-an-undo.md), but for copies that are permanent only by their record |

The old rule's code is gone. The book of releases, its odometer and its spreading stay.

## Wants in the record

- **Zero is permanent.** Old messages and old journals have no wants, so they read as permanent with no code, and the upgrade writes nothing. A write or a survey from an old program, even that of its `check`, makes the record permanent.
- **A new location says `NoWants`,** which adds nothing, and takes one byte for a whole batch. So a keeper can have a key before its wants. That needs no state of its own: a stale want is as dangerous, and the coverage guards against both.
- **A verification tells the other fifteen keepers** only if one of the first nine lacked the want, and does not wait for them.

| A lab with 1.6 million records and 267,000 copies, six real processes | MB, calm | Ready after |
|---|---|---|
| ff820281, three runs | 237 to 239 | 7.0 to 8.0 s |
| Wants beside four 8-byte holders, and a third digest at the start | 257 | 10.6 and 12.1 s |
| Holders as 4-byte places, which is what is built | 241 | 7.2 s |
| The same with the patch's digest | 246 | |

The design had reckoned with 16 MB more, and it was 20. A lab peaks at 282 of its 300, so the holders went into a table. To keep second wants in a side table was the other way, and would cost 80 MB where most blobs have two. The peak in a repair was not measured again.

A put is no slower. On a busy machine, in turn with ff820281, and with the patch: 1 KiB at 32 at once had medians of 23, 29 and 24 ms against 24, 28 and 53, and 2 MiB 208, 222 and 150 against 194, 184 and 288. To publish 3,000 small files took 3.2 to 4.0 s against 3.4 to 4.4. A put or a verification of a known blob now waits for a sync at the keepers if its want is new. That was not timed alone.

Without the patch, the 400 storms of `make test` gave no false 404, and one put was late, which is the usual rate. Twelve real labs of both programs went through a rolling upgrade amid a retirement, and served every blob.

## Handing wants off

A hand-off compares keys alone, and an old want looks as complete as a new one.

| Option | Verdict |
|---|---|
| Pull the wants before merging a history | Safe in the model. But a 404 would wait for a search that has no counts to go by. |
| Each later want as a key of its own | Two first puts can reach quorums that do not meet, and so neither knows that it is the later. Each edition would add keys for ever. |
| One bit, "I lack wants", for each span | Everybody takes news from somebody who has the bit, and nobody can clear it. |
| A list of debts to single keepers | One death at the wrong moment makes a span permanent. |
| **A second history, the coverage** | Chosen. The quorum rule, its encoding and its tally serve as they are. |

A coverage hears of each configuration, and counts its owner's hand-off, at the instant that the history does. It takes another's hand-offs only after pulling that one's wants. A minute after a change the leader calls the members in turn. Three things were not obvious:

- **A newcomer's coverage must collect configurations before it has any root.** Or it would hand one off without the proposal that it had backed. A made-up first configuration, which only an older floor removes, stands for the past.
- **A coverage has no lines.** It may have missed a configuration, which a line's floor would take for retired. The walks did not find that, so it has a test of its own.
- **Where all records are permanent it is level at once.** That covers an empty network, and the upgrade.

[The model](freeing-model/README.md) is safe in seven combinations, 94 million states, and finds harm for each of six dropped safeguards. An eighth, with a revert and a keeper's disk, ended unfinished with no harm. Its one alarm was its own slip: a key with no wants did not travel.
The patch also adds wants to the random walks of the real quorum rule, and a judge to every storm that polls exactly those machines which lack a want. In 300 storms, 100 of them with retirements, no promise broke. In five a poll could have missed a want, after an untrue vouch or write-off. Sixteen ended with some blob's wants yet to be handed off: whether those were stuck or only late was not traced.

A keeper's upkeep in simulated fleets of 200, in B/s, as the mean over the seeds of its mean and of the worst minute. "Before" is the code just before the wants.

| Trial | Seeds | Before | With wants and the patch | Without the patch's calls (seeds) |
|---|---|---|---|---|
| `upkeep`: only laptops churn | 3 | 1,123; 2,184 | 1,101; 2,151 | 1,084; 2,185 (2) |
| `shocks` | 3 | 2,078; 4,730 | 2,075; 4,706 | 2,060; 4,701 (3) |
| `days --blobs=50000` | 1 | 1,133; 1,771 | 1,136; 1,705 | |
| `boot` | 3 | 1,268; 2,267 | 1,290; 2,333 | Within 1 of before (2) |
| `upkeep --always-on=5`: keepers churn | 6 | 1,773; 5,090 | 1,816; 5,342 | 1,750; 5,545 (3), where before has 1,814; 5,386 |

So the calls cost about 2% while keepers change, on every seed of `boot`, and nothing otherwise. The last trial is noisy, and is over the limit on three seeds before and four after. A step was to go in only if it raised no upkeep, so this one waits.
To ride on the leader's reports would spare most calls: two keepers that are level, and whose wants agree, can merge both histories at once.

## What is next

1. **Apply the patch before format 8 is released.** It reads a history with no coverage as level, which is true of format 7 and untrue of format 8 without it. After such a release it needs format 9, and must make all earlier records permanent.
2. **End a coverage that is stuck.** If its members are gone for good, the leader is to make the span's records permanent, and so level. The model has that, and the code does not. Until then such a span frees nothing. The same goes for a span whose members ran an old program, if none is upgraded.
3. **A drain should wait, for a bounded time, until its wants are handed off.** Today a wiped machine can leave a span stuck.
4. **Stops (4), then the proof (5 to 7).** A proof needs both tallies covered with no gap, `Index.Vote` and `Index.WantsVote`, in both partitions. The alias has wants of its own, hashed with the alias. `NoWants` from every voter is no proof.
5. **Give waits a new kind of order,** so that ff820281 sees none, and attest no older program's notes once one is signed.
6. **Still to be modelled:** the mark as a conditional write, the lifting of a stamp that is dead on arrival, and a late stop. An alias needs a mark too, or its blob is never called freed.
7. **Mend `book.go`,** which keeps a course's first seven steps for good, so weekly retirements would never end. Excuse the dead tags of a copy whose record is permanent. Stamp an edition with its last retirement's number, so that records seldom change.
8. **Turn `freeing.IsOff` off,** and take the marks off the tests. Two of those have had their limits put back, and have not run since: ten minutes for half of a fleet's blobs, and the refused course in a full fleet.

These costs are accepted, since they lose nothing: freeing is slower, a blob of three courses stays, so does all that ff820281 stored, and a lasting gap keeps its blobs. After an untrue vouch or write-off, or beside a hostile keeper, only tags protect.
