# Courses out of blobs

[docs/courses.md](../docs/courses.md) says what was built. This is why. Every figure is from real processes on one 32-core
machine that other work kept overloaded, so times are upper bounds, and single runs.

## 10,000 small files: pack them, or not?

A put costs round trips and three syncs, whatever its size. We measured 12 nodes on loopback, with files of 20 KB.

| 10,000 files, 200 MB | Publish | Fetch |
|---|---|---|
| **A blob each, 64 at once** | 16.3 s | 4.6 s |
| The same bytes as one `tar`, which is the best that packing could do | 1.4 s | 0.5 s |

Packing is ten times faster, and we did not build it. A packed file is no blob, so finding it by its `sha256sum` needs a note, and a
note is a put: the saving is gone. Reading one file would move 2 MB, and changing 1% of the files, spread evenly, would change most
packs. The publisher pays the 16 s once, and can publish an archive if those things do not matter.

On 1,000 files, 1, 8, 64 and 256 calls at once published in 19.7, 3.0, 2.7 and 9.6 s. That shows little but that one is too few, since
loopback has no delay to hide. We took 64 by arithmetic: at 250 ms a put between campuses, eight would need five minutes for this tree.

## Sending only what changed

| How to know that a part need not be sent | Verdict |
|---|---|
| Ask with `HEAD` | Unsound: a refused put may leave one copy, which reads well and is not acknowledged. Also a node verifies, and so fetches, a blob before it answers. |
| Keep a local list of acknowledged keys | Unsound once the network behind an address is another, as with each `driftwood dev`. |
| Put everything | Sound, and holders do not pull what they have. But 2 GB still goes to the node and its disk. |
| **Read an earlier root from the network** | A root is put last, so it vouches for all beneath it. One get per folder or large file. |

After a 20 MB overwrite in 2 GB it sent 1.08%, and after edits to 100 of 10,000 files 1.2%. We had expected "under 5%" to scale down, and
tested it first on 64 MiB: 7.1%, since the edit touched two parts. An edit costs its own size and about two parts, so the small test uses 128 MB.

## A file by its own sum

A hint can lie, and we wanted to stream while checking it. Putting SHA-256's inner state at each cut into the manifest looks like a way, but it
proves parts only from the last backwards: a false start is exposed no sooner than the end. Holding back the last part would still hand a player
false bytes. So gateways hash the whole file first, once, and the proof outlives a client that gives up. `fetch` needs no extra pass over the
network, for it can withhold the file's name.

## Names without consensus

| A bare name belongs to | Why not |
|---|---|
| The earliest timestamp, or the least id | The usurper chooses the first, and may be lucky in the second. |
| Whoever each reader saw first | New readers have nothing to go by, and two nodes would disagree in silence. |
| Whoever the authority says | No node may need the authority. |
| **The only claimant; with two, an error that names both** | Chosen. It can be denied, but not stolen. |

Our first sketch counted as owners those with an intent and an edition. But the loser of a race is told to publish under its full name, and would
thereby have become a second owner. Hence a separate claim. Editions go 16 to a label because a listing holds 256 notes at most, and then a replay
of an old edition onto a late page would be a rollback, so a record counts only under its own label.

## Resuming

A fetch keeps no record of progress, which a crash could leave ahead of the data. It hashes the parts that it finds. Killed after 1,001 MB of
2,000, it then received 1,003 MB. A sleep once counted against the retries' patience; now an attempt counts for ten seconds at most.

## Hostile manifests

We first allowed 16 MiB for every manifest. The worst tree that we could build (a full folder, whose first file is a full list of full lists) took
`fetch` to 213 MB. With 1 MiB for files and lists it takes 157 MB. Honest trees take under 80.

## The whole of it

RESULTS

## What it found below

Two of seven nodes killed within three seconds of the ring's forming left some names at 503 for the two minutes that we waited. That ended
with "replica: pay for a clerk's round whole…" (stuck in 3 of 6 runs before, 0 of 3 after). FOUNDER
