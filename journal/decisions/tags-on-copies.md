# Tags on copies

## The problem

Space can come back only if a keeper knows who wants each copy, and a quota needs to know who pays. Tags that are missing today cannot be made up later, so they come first, and nothing is deleted yet.
[The rules](../../docs/design/space.md) were [modelled](the-model-of-freeing.md). This entry is about fitting them to a lab of 270,000 copies on a spinning disk, in a fleet that is upgraded a lab at a time.

## Where they are kept

| Option | Verdict |
|---|---|
| In the file's name, an attribute or a header | A new edition would rewrite an inode for each blob, and a start would read them all. Not built. |
| In the key's record | Six times the memory, in the code that proves 404s. Not built. |
| **In the journal, beside the copy's other holders** | Chosen. A get touches none of it. |

In memory a set is its own encoding, about 30 bytes. I had meant to intern the courses, but a lab's copies are a random sample of the catalogue, so most of its courses come once.
For the same reason a tag has the whole title, and not a hash. That costs some 8 bytes, and lets keepers name the courses that they hold.

| `BenchmarkAFullLabStarts`: 270,000 copies, each of another course (measured once, on a shared core) | Untagged | Tagged |
|---|---|---|
| The inventory's heap | 29 MB | 38 MB |
| Its part of the journal | 16 MB | 32 MB |
| Its part of a start | 1.2 s | 1.7 s |

The entry itself grew by 16 bytes, which is 4 MB (reckoned). So a lab that rested at 254 MB should rest at about 270, and start 0.6 s later on a spinning disk. No whole lab was run at that weight with tags.

**The migration writes nothing but the format file,** since a copy with no tag is permanent. When such a copy gains a tag, its record says that it is permanent too.

## No sync for a new copy

To sync each tag before its answer adds a sync of the journal to every put on every holder. That is about 8 seeks on top of 19 (reckoned), where 5% was allowed.
I first meant to log the tag before the body is fetched, which hides the wait but not the seeks. But a crash that loses a new copy's tag leaves it permanent, which is safe.
So only a tag that a copy *gains* is waited for, and the clearing of an earlier copy's tags, which could otherwise come back in its place. `Inventory.Keep` has that rule, and every answer goes through it.

**The price:** a crash makes the copies of its last two seconds permanent, and so their blobs. A put's are synced sooner, with its key's record. Damage to a journal does that to all of one lab's blobs, a thousandth of the catalogue.
To treat damage as a restore would have cost no space, and the model allows two such disks. But what cannot be read is not absent.

## Digests, with v0.3.1 in the fleet

| Option | Verdict |
|---|---|
| A second digest in each heartbeat | 17 more bytes in each, and a second search. Not built. |
| Tag nothing until an order says that all are upgraded | A new network would need that order before `usage` works. Not built. |
| Leave every tag that is for ever out of the digest | Raw puts would cost a mixed fleet nothing. But the operator could then never end a revoked member's raw puts safely, since another's tag might have been lost. Not built. |
| **One digest, in which a permanent set counts as zero** | Chosen. That is what v0.3.1 counts. Its silence on tags makes the blob permanent, so the digests come to agree. |

Holders' news and checks carry no tags. With a course for each key those would more than double them (reckoned). The reply has an 8-byte sum of the tags of the copies that both hold, and only a difference leads to a swap.

A new edition has three holders hash each blob. My first version then made a further call to tag the fourth, and broke `TestManyBlobsAreVerifiedWithTwoCallsToEachKeeper`. Those keys now ride in the same call, and nobody waits for a holder that has only such.

## Publishing

| Option | Verdict |
|---|---|
| Upload untagged, and tag the tree as it is named | An untagged put is for ever, so nothing could be freed. |
| Tag at upload, and walk the tree again as it is named | It is the simplest, but reads every manifest and calls every holder twice. |
| **Tag at upload, and walk only if the publisher does not say that it used the stamp that is needed** | Chosen. A false word can harm only that publisher's own course. |

The tag travels in the call's context and in one header, so whatever forgets it stores for ever. The upload's stamp is a guess, and the registry alone decides what is needed.
The plan had a lookup that fails stamp for ever, which would make a whole course permanent for a passing fault. It now stamps 1, and the tree is walked.
`check` verifies too, and would have made every course that it looked at permanent. It says that it only looks. Git LFS needed nothing, since it puts again what it skips.

## What they cost

Measured on a quiet machine with a solid disk: six labs, and four runs of each build in turn. [The script](../runs/tags-and-publishing.sh) publishes 3,000 small files and 200 MB.

| Median, and range | Before | With tags |
|---|---|---|
| Puts of 2 MiB, a second | 176 (172 to 206) | 181 (179 to 205) |
| Puts of 1 KiB, a second | 1,896 (1,461 to 1,969) | 1,681 (1,562 to 2,039) |
| A first edition, ms | 2,604 (2,384 to 2,733) | 2,562 (2,488 to 2,771) |
| The next edition, with one file changed, ms | 1,060 (1,002 to 1,078) | 1,051 (1,012 to 1,141) |
| A revert, ms | 74 (70 to 82) | 165 (143 to 179) |

**Small puts are not shown to be within 5%.** Their median is 11% lower, but both builds fell by a quarter in the course of the runs. Nothing was timed on a spinning disk.

[A fleet that was half upgraded](../runs/tags-in-a-mixed-fleet.sh) took 400 new blobs and a revert from both versions (real processes, once). Upkeep was 1,390 to 2,160 B/s in that minute, against about 1,000 after 300 puts in a fleet of one version.
It was back at 800 in the next. Wire bytes add about 30 for each key of a copy or a vouch, which the pace of trimming counts, so a surplus goes up to a quarter slower (reckoned).

## What catches a missing tag

The storms put and verify shared blobs for two courses and for none. Their judge reads the tags off the disks at each acknowledgement and each deletion, and in the calm demands that every holder has them all.
Five planted bugs are caught. Four show by the second seed: a stored copy left untagged, a verification that does not tag, an answer before the sync, and digests without tags.
A vouch without the tags shows only at seed 180, since a copy that leaves is seldom the only one with a tag. So `TestWhoeverVouchesForACopyHasItsTags` plays that case.

| Simulated | Result |
|---|---|
| 100 storms, before blocks of keepers were merged, and 20 after | None broke a promise. |
| 300 fresh ones at 9763a7e8, stopped somewhere past the 165th | No tag was lost. Two ended with partitions in doubt after a write-off, which fcd6ca80 mends. |
| All stories, before and after that merge | One seed showed a leaders' bug that 334c1dd6 mends. `TestAFewEmptyMachinesLetAFullFleetTakePutsAgain` misses on 5 of 40 seeds, and on 6 with v0.3.1. It is now rated, and its cause is not traced. |
| The trials | Stopped after ten tests, so their bounds on upkeep were not checked with tags. |

## How to build retiring on this

`course retire` commits a withdrawal as record *m*, tags the remaining editions *m*+1, and then sends all keepers a signed release of the course's stamps below *m*+1. Run the model with each rule that you add.

1. **Step two is `course.Tagger.Tag`,** with `tag.After(m)`, for every edition that record *m* leaves. List those from the survey that the record was made from, and refuse in doubt.
   The tagger passes over lost blobs and all beneath a lost manifest, which is right for naming. **Retiring must stop at those,** since a disk may come back. And neither may pass over a blob that was *freed*.
2. **A copy is dead** if `!Set.IsPermanent()` and a release covers each of `Set.Tags()`, whoever its payer is. An owner's release never covers `tag.ForEver`. Notes have their course with that stamp: free none, even on the operator's order.
3. **Count the wait from the later of the release and the tag's arrival.** An upload may have the stamp 1 for hours. No such time is stored yet.
4. **Mark the copy with `SetLeaving`, and look at `Leaving` before `Delete`,** as `repair.conclude` does. `Keep` takes the mark off when a tag is gained. Ask for consent through `callToVouch`, or as it does, so that the tags are merged first.
5. **Four rules of the model are not built:** [three keepers agree, each has fresh orders, an away copy counts only with its tags, and no v0.3.1 publisher is left](the-model-of-freeing.md#where-the-plan-was-unsafe).
   Let the order that sets the wait be the operator's word for the last. What such a publisher has named or reverted must be tagged before that order, and nothing records which those are: tag every course's live editions.
6. **Git LFS offers for download whatever has three copies,** and `git lfs prune` then deletes its own. It must count only copies that are stamped for ever. A large file's hint will also outlive its manifest.
7. **Charges follow the tags, dead or not.** A publisher gets its room back when the copy goes. If a blob is also another's, its copy stays, so leave dead tags out of `Inventory.charge` and of `usage`. Never remove a tag: repair would bring it back.
8. **In the storms** `Blob.wants` has every acknowledged tag, for a judge of each deletion. Count how many blobs end permanent: that is what the 95% of bytes that must come back is up against.
