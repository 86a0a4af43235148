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

- **Homes still fetch whole parts, once.** A reader that goes forwards has nothing that the key has proven, so it is not named as a lender until it is whole, like a guest.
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
