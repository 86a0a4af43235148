# Courses out of blobs

[docs/courses.md](../../docs/guide/lecturers.md) says what was built. This is why. Every figure is from real processes on one 32-core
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

This was the first design. [editions.md](editions.md) says how it broke, and what is left of it.

| A bare name belongs to | Why not |
|---|---|
| The earliest timestamp, or the least id | The usurper chooses the first, and may be lucky in the second. |
| Whoever each reader saw first | New readers have nothing to go by, and two nodes would disagree in silence. |
| Whoever the authority says | No node may need the authority. |
| **The only claimant; with two, an error that names both** | Chosen. It can be denied, but not stolen. |

Our first sketch counted as owners those with an intent and an edition. But the loser of a race is told to publish under its full name, and would
thereby have become a second owner. Hence a separate claim. Editions go 16 to a label because a listing holds 255 notes at most, and then a replay
of an old edition onto a late page would be a rollback, so a record counts only under its own label.

## Resuming

A fetch keeps no record of progress, which a crash could leave ahead of the data. It hashes the parts that it finds. Killed after 1,001 MB of
2,000, it then received 1,003 MB. A sleep once counted against the retries' patience; now an attempt counts for ten seconds at most.

## Hostile manifests

We first allowed 16 MiB for every manifest. The worst tree that we could build (a full folder, whose first file is a full list of full lists) took
`fetch` to 213 MB. With 1 MiB for files and lists it takes 157 MB. Honest trees take under 80.

## The whole of it

`go test ./internal/course/acceptance -v -full` uses 20 nodes, and replaces one every 20 s (15% a minute). Everything came back byte for byte.

| | Bodies over TCP, load average 100 | Over UDP, load average 50 to 1,200 | Peak memory |
|---|---|---|---|
| 2 GB: publish / again after a 1% edit | 10.7 / 6.7 s | 25.1 / 11.9 s | 79 MB |
| 2 GB: fetch by its `sha256sum` | 11.8 s | 19.3 s | 61 MB |
| 10,000 files: publish / fetch | 37.0 / 8.3 s | 68.3 / 5.4 s | 34 MB |
| `rclone check --download` of them (rclone paces its calls) | 126 s | 126 s | |
| 200 MB: `git lfs push` / `git clone` through another node | 1.5 / 2.4 s | 2.7 / 5.6 s | |
| `ffmpeg` seeks to 45 s of 60, and decodes the same frames as from disk | 0.3 s | 0.5 s | |

The columns do not compare transports, since the load differs so. In the UDP run the tree first took 339 s to publish, while other work had
tasks waiting on the disk half the time, and the run met its eight-minute limit. The row is from a second run of the tree alone.

[link.sh](../../internal/course/acceptance/link.sh) fetches 1 GB over a 100 Mbit/s token bucket with 1,500-byte packets, no cache and no added
delay, while one of eight holders is replaced every 20 s. The aim is 85%.

| Load average | `fetch` | `GET /files/` |
|---|---|---|
| 50 to 57 | **90.3%** | **92.1%** |
| 510 to 980, a few commits earlier | 83.4% | 81.3% |

In the first row the link carried 1,094 MB in the 88.6 s of the fetch, so it was 99% busy. We put the second down to nodes waiting for a
core, but did not count the link's bytes then. This measurement needs root and a quiet machine, so `make test` leaves it out.

## What it found below

Two of seven nodes killed within three seconds of the ring's forming left some names at 503 for the two minutes that we waited. With
806b3d1, "replica: pay for a clerk's round whole…", such doubt went from 3 of 6 runs to 0 of 3. Killing the *founder* within about a second of the
first put still left it, in 5 of 6 runs. [docs/promises.md](../../docs/promises.md) states that limit, and f27a4f8 has since shortened the founder's
hand-over; we did not measure again. The tests here kept the founder alive for a while, and [now kill it first](shape.md#two-tests-that-had-been-loosened).
