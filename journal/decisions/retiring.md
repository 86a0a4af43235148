# Retiring

## The problem

[Tags](tags-on-copies.md) say who wants each copy. Somebody has to sign that they no longer do, and a wrong signature deletes a course.
This entry is about the publisher's and the operator's side. [The rules](../../docs/design/space.md#retiring) are in the manual.

## Who takes the steps

A retirement commits record *m*, tags what stays *m*+1, and signs a release. The second step takes minutes for a large course, and a call has ten seconds.

| Option | Verdict |
|---|---|
| The command takes the steps, and the node signs any release that it is given | The page would need the logic again, and any script could release a live course with one call. Not built. |
| One call, repeated until it is done | Each repeat must make a new record, or else guess whether it is a repeat. `--all`, a new edition and `--all` again would be guessed wrong. Not built. |
| The second call finishes any retirement that is listed | A refused record can be listed beneath an edition that never saw it, and has lower stamps. The model loses a blob that way. Not built. |
| **Two calls, and the second only for a record that was acknowledged to this process** | Chosen. After a restart it gets 412, and the command is repeated. |

Every retirement makes a record, even if it withdraws nothing. A failed upload has the stamp of the next edition, so only a new record can end it.
All the editions share one set of the keys that are tagged, so a lecture that 300 editions have is asked after once. Their manifests are each read.

## What stops it

| In an edition that stays | Naming, in a course with no retirement | Retiring, and going back in a course that has one |
|---|---|---|
| Taken down | Passed over | Passed over |
| Lost, absent, in a gap or malformed | Passed over | Refused, with the edition and the path |
| Freed | Refused | Refused |
| Out of reach | Retry later | Retry later |

A lost record stops it only if it could be an edition that stays, or the grant that one rests on. Otherwise one lost record would keep a course's space for ever.
A course in a gap that a write-off has left cannot be retired by its owner. The operator can retire it.

## Three ways to lose a live blob that the plan had

All came from reading the code against the plan, and each has a test that fails without its fix.

1. **To publish the newest files again tagged nothing,** since they "had been tagged". But that is how a lost blob is mended, and the upload's stamp is a guess, which is 1 if a lookup fails. The new copies would have been dead as they arrived. Any change that sets a key now tags it.
2. **A revert passed over a lost manifest.** The files beneath it kept their dead stamps, and the disk could come back. So once a course has a retirement, going back needs the whole tree.
3. **A publisher's word that it has tagged a tree held for as long as no record came.** But the operator's retirement makes no record. A publication that was paused across one, its wait and a late undo was acknowledged without its files.
   The tree is now walked in any course that has had such an order, and a walk is remembered only until the next.

The guess was also 1 for every withdrawn course, so all of a new beginning would have been uploaded dead, and walked again. The node now answers for such a course too.

## The undo

`course revert` is the undo, as planned, and needs no message of its own: it tags the files above the release. It does not list the edition again, since `first` only rises.
An assistant cannot bring back what was retired by its key, as it could not what was withdrawn. Whether it is too late is decided by the blobs, and by no date.

## The operator

`authority retire` asks nothing, like the other orders, since it can be undone. It takes only a full name, and refuses one that holds no space and does not open.
No record says that a course is closed, so a reader's node goes by its orders. In doubt it reads, and does not publish.

`authority free-after` is the operator's word that no v0.3.1 publisher is left. An owner's retirement tags all of its own editions anyway, and v0.3.1 signs nothing after one.
So what remains is a v0.3.1 node that has *named*, with `PUT /v1/courses`, a tree which only another course has tagged. Nothing records that, so the command tags every course that the catalogue or the keepers name.

- **It at first missed** an unlisted course that only v0.3.1 had changed, and [an independent test](../runs/deleting-what-is-live.md) lost one so. Keepers now offer the notes that have no course's tag, one for each author and label, and the command reads those.
- **It charges** all those tags to the node that it is given at. A tag that nobody pays for would have needed another kind of tag. `authority courses` counts a blob once in a course, whoever pays.
- **Its time was not measured** on a large catalogue. It is one verification for each 256 blobs, with no bytes read.

## A freed blob

It is a *retry later* that nobody retries, like a gap, since the contract gives it 503. It has no `Retry-After`, and commands exit with 5.
S3 clients retry any 503 a few times. `403 InvalidObjectState` would have stopped that, but one status for all gateways is easier to rely on, and neither makes a sync delete.

**The price:** a range by name with no `If-Range` is answered only if no edition had other bytes there. Once an edition is freed nobody can tell, so `wget -c` gets 428 with the edition's address, as for a file that has changed.

## What was run

| Test | Result |
|---|---|
| `course/retire`, in memory: an owner, an assistant and a second machine that retires, with calls that are delayed and fail, and dead blobs freed at once | 150 seeds, about 940 blobs freed and 1,400 standing editions checked: none lost a blob. It fails if the assistant's editions are left out, or if a listing's doubt is ignored. |
| Five planted bugs in that package's tests | All are caught. |
| `cmd/driftwood/retire_test.go`, on four or six real labs | A whole life through every gateway; blobs shared with another course, a put and Git LFS; a publication paused across a retirement and its wait; restarts between the steps; a publisher at its quota; the operator's orders; a new key; a restricted course. A member that has only HTTPS is in `localnet/site_test.go`. |
| The page, in Chromium | Retire, bring back, too late. |

Real processes found one fault: after the wait was cut from 30 days, keepers rested for ten minutes before they looked.
A revert that comes too late may put a manifest again from its node's cache, and tags what is left. That is then a failed upload, until the next retirement.

[By hand](../runs/retiring-by-hand.sh), once, on four labs that shared three busy cores:

- A v0.3.1 assistant read a course that had a retirement as unconfirmed, and was refused its next edition. A tree that it had named as a course of its own was whole after its source had been retired and freed.
- A course had 40 editions of 3,002 files and 106 MB. `free-after` took 0.8 s, to retire one edition 0.5 s, and to retire all but the last 0.3 s. Its use fell from 169 MB to 119, which is what one edition takes in whole blocks.

**Not run:** a course of gigabytes or of hundreds of editions, `free-after` on a large catalogue, or any of this on slow links.
