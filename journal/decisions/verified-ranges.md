# A range is fetched forwards, and proven by its manifest

**The problem.** A part has 1 to 4 MiB, and the key proves it only [from its last block backwards](proving-each-block.md). So nothing played until a whole part had come.
An independent test measured starts of two to five times nginx's, and seeks of 15 to 31 s at 1 Mbit/s.

## Where the time went

A seek that needs two seconds of a lecture, 80 ms from the campus. The floor is a round trip and those bytes (reckoned).

| Seconds | 1 Mbit/s | 20 Mbit/s |
|---|---|---|
| Floor | 1.5 | 0.28 |
| nginx, measured | 1.7 | 0.66 |
| v0.3.1: the name is looked up first (traced) | 0.1 to 0.6 | 0.1 to 0.2 |
| The home is asked, and the first chunk comes (traced) | 0.3 to 0.8 | 0.2 to 0.4 |
| The part that holds a random byte, 2.5 MB on average (reckoned) | 21 | 1.05 |
| The next part, if the two seconds reach into it (reckoned) | 17, one time in ten | 0.9, one time in four |

## What proves a piece

Only the last was built. The sizes are for a lecture of 2 GB, whose manifest had 78 KB.

| Option | Before the first byte | Why not |
|---|---|---|
| Parts of 256 KiB | 600 KB | Eight times the blobs, and all must be published anew |
| A hash of each piece, in the manifest | 2.2 MB | 18 s at 1 Mbit/s |
| The same, and the manifest is itself read by ranges | 60 to 120 KB, and 60 KB more for each seek | Half a second a seek |
| The same, in lists of its own | 18 KB, and a get in turn for each seek | More blobs, and three round trips |
| A Merkle root for each part | 122 KB | Holders and whole readers would hash everything twice |
| **A hash of SHA-256's own states, for each part** | **122 KB, and 2 KB with each part** | |

Every node already notes SHA-256's state at each block as it hashes a body. It now notes one in the middle too, and the list of them follows the chain as one more piece.
The manifest has that list's hash, the part's *proof*. A step of 30 KiB is right if it leads from its state to the next. The list and the first steps are asked for in one pull, so a proof costs no round trip.

A manifest in binary would have 68 KB, which saves 0.4 s at 1 Mbit/s for six hours of such a lecture, and 0.1 s for an hour and a half. It stays text.
Its header is unchanged, because v0.3.1 takes a blob with any other for a file, and would serve the manifest's text as the lecture. It refuses the new field.

## A range is an ordinary get

I first meant to add a request for ranges, with a path of its own through homes and holders. But the pull protocol already lets a reader ask for any chunk.
So a reader *watches* a range, and the usual get then pulls in that order. Once the range has come the reader leaves, which ends the get. Storage's search, deadlines and takedowns apply as they were.

- **Homes still fetch whole parts, once.** A reader that goes forwards has nothing that the key has proven, so where the home is a lab it is not named as a lender until it is whole, like a guest.
- **The list exists only once the home has the whole part.** Until then a reader takes the part's end, as before. On a slow link it first waits 300 ms, since such a block would hold up the one that it needs.
- **A v0.3.1 source** says nothing of lists in its ticket, and sends the whole part.
- **Steps lie apart from the body,** in up to 48 MB of memory, for a minute. That is the cache for small ranges, on a full disk too. A part that has come whole is hashed again by its key, and cached.

## Lies

A wrong step convicts nobody, since the manifest may be the liar. The fetch goes on backwards, where the key decides and a liar is convicted as before. So a lying source costs a slow reader the old wait for that part.

A publisher could give a proof of other bytes, and have an accomplice send those. So every reader of a whole part checks the proof too, which takes no second pass. The file then has the proof's bytes or an error, for everybody.
Readers who bring different proofs for one key share no steps, and no step reaches the cache or another node unless the key has proven it.

## Encrypted parts

A proof is of the blob as it is stored. For a restricted course, take it of the ciphertext, and put it in the encrypted manifest beside the ciphertext's key.
Holders then need no secret, and a reader decrypts a step by setting CTR's counter to its offset: 30,720 is a multiple of 16. The wrapper's `Library.Watch` decrypts in `ReadAt`, so no plaintext is kept.
A range cannot be checked against the plaintext's SHA-256. So, as above, whole readers must check both that and the proof, and `Body.Proof` must be the ciphertext's.

## Measured

The rig is an independent test's, with [these additions](../runs/verified-ranges.patch). Sixteen labs are on eight campuses. Students are behind NAT, 80 ms from theirs, with a buffer of 300 ms, and each run has fresh files.
The model player needs two seconds of a lecture of 2 Mbit/s, or of 70% of a slower link, and 250 kB more to start. The target is 1.5 times nginx's p95, plus 300 ms.
**The three cores were shared with simulations, and the rig called every run overloaded.** Its router's p99 lag was 2 to 7 ms, and up to 12 with mpv. A row has 2 to 6 starts and 3 to 48 seeks, so most p95s are the worst case.

| p95, s, of each run | nginx with BBR | Target | v0.3.1 | Ranges, old congestion control | Ranges and [one window](one-window.md) |
|---|---|---|---|---|---|
| Start, 1 Mbit/s | 3.79, 3.77 | 5.96 | 18.6 | 5.58 | 5.37, 5.60 |
| 4 | 1.84, 1.85 | 3.06 | 6.9 | **3.81** | **3.83, 3.32** |
| 20 | 0.77, 0.75 | 1.43 | 1.68 | 1.41 | **1.53, 1.54** |
| 100 | 0.81, 0.79 | 1.49 | 1.24 | 1.26 | 1.32 |
| Seek, 1 Mbit/s | 1.71, 1.72 | 2.87 | 44.5 | **4.50** | 2.65, 2.62 |
| 4 | 1.34, 1.33 | 2.30 | 16.0 | **2.90** | **2.45**, 2.18 |
| 20 | 0.69, 0.66 | 1.29 | 3.58 | 0.96 | 0.74, 0.92 |
| 100 | 0.76, 0.71 | 1.37 | 1.26 | 0.63 | 0.65 |

With Cubic, nginx's seeks took 2.83, 2.54, 0.84 and 0.86 s. Lectures of 70% of the link played for 15 s with no stall, but for 3.4% in one run at 100 Mbit/s with the old congestion control.

| mpv, one run, s: the start; the median and worst of six seeks | nginx | Driftwood |
|---|---|---|
| 1 Mbit/s | 2.8; 1.1, 2.3 | 4.3; 2.2, **6.3** |
| 4 | 0.9; 0.6, 0.7 | 1.7; 0.9, **2.2** |
| 20 | 0.6; 0.5, 0.6 | 1.0; 0.6, 0.9 |
| 100 | 0.6; 0.4, 0.9 | 1.0; 0.2, 0.3 |

| A class plays one lecture, one run each: median start, s; crossings | v0.3.1 | Now |
|---|---|---|
| Twelve students and two labs | 2.0; 2.26 | 1.4; 1.29 |
| Ten students and no lab | 2.0; 2.02 | 1.8; 1.85 |
| Eight students and two labs, behind 20 Mbit/s | not run | 2.3; 1.65 |
| Four students, where all other campuses' labs run v0.3.1 | | 0.8; 1.28 |
| Three students, of an edition that v0.3.1 published, with one window | | 1.1; 1.81 |

Those crossings count all bytes from other campuses, with the old congestion control unless a row says otherwise. Why they are so far above one, in both versions, was not traced.

Whole files of 256 MiB were timed by `make bench`, in turn with the commit before, on cores too busy to resolve 5%.
`/files` took 0.81 and 0.76 s against 0.72 and 0.67 at first. A part that came through a relay showed all at once and measured no rate, so every part went forwards and was hashed twice, which may be why.
With that mended it took 0.80, 0.77, 1.32 and 1.20 s against 0.74, 0.97, 1.46 and 1.29, and `fetch` 0.97, 1.40, 2.13 and 2.07 against 1.06, 1.29, 2.05 and 1.72. The bench's seek at 100 Mbit/s fell from 207-322 ms to 93-95.

### What each change gained

These are single runs, taken in turn, of the median seek at 1 Mbit/s.

| Change | Seconds |
|---|---|
| v0.3.1 | 33 |
| Forwards, in blocks of 60 KiB | 4.1 to 5.3 |
| A get that is played keeps its source while the link does its best, and pulls one piece at a time | 3.05 |
| One window | 2.80 |
| Steps of 30 KiB | 2.56 |

Fetching while the name is looked up overlaps 0.1 to 0.5 s of each seek (traced, not measured apart). Serving a seek before what was playing took mpv's median from 3.3 to 2.2 s at 1 Mbit/s, and from 1.9 to 0.9 s at 4.

## Wrong guesses

- *Blocks of 60 KiB will do.* They needed no new state, but two seconds at 1 Mbit/s then take four blocks, and the p95 missed by 0.3 s. Steps cost 8 MB more of outlines, and 2% of the bytes, since two share a datagram.
- *Storage need not know.* It counts whole pieces every 200 ms, so at 1 Mbit/s every source looked stuck. It changed source every half second, and lost the piece each time.
- *A reader that goes forwards need never lend.* With no lab on the campus one laptop then served the class, whose start took 3.4 s. There readers lend as before, and one that is waited for goes backwards.
- *A player hangs up before it seeks.* The model does. ffmpeg waits for the new answer, which the old range starved.
- My first lecture for mpv was one minute, repeated. Its parts were the same blobs, so most seeks hit the cache and beat nginx.

## Could v0.3.1 read these manifests?

Not without a price for everybody else, so it cannot. Its parser takes no unknown field, line or header in a file's manifest or a folder's, so the proofs would have to lie outside both, and something must vouch for them.

| Where | Price (reckoned; none was built) |
|---|---|
| In a hidden file beside each lecture | One more blob and get for each. Old readers list and fetch those files, new ones must hide them and correct every count, for ever. A file that is opened by its own key has no proofs. |
| In a blob that the edition's record names | v0.3.1 never confirms a record with a field that it does not know, and signs no successor. The node's page opens files by key, and would have no proofs. |
| In a note under the manifest's key | A listing and a get before the first byte. By key, nothing says whose note to trust, and a false proof is wrong bytes. |

A consortium whose laptops upgrade slowly keeps its lecturers on v0.3.1 until they have. Their editions open everywhere, and publishing again later sends only manifests.

## What is left

- **Starts and seeks** have since been [shortened](a-student-at-home.md) and [traced](seeks-on-slow-links.md).
- **A file of up to 4 MiB has no manifest, and so no proof.** [That stays so](seeks-on-slow-links.md#not-built).
- A lab that fetches for its campus still moves a whole part for a small range.
