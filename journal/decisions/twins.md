# Digests that a member cannot match

**The problem.** Two keepers whose digests agree take it that they have the same keys, and a 404 rests on that. A digest was a count and
the sum of 64-bit hashes, and the hash could be run backwards. A review made a twin of a key in a few lines, wrote it to each keeper as that came back
with an empty disk, and so hid the key from every pull. It ended in a false 404.

| Option | Why not, or what it costs |
|---|---|
| A key for the hash, from the network's secret | Every publisher has that secret. |
| A key that only keepers have | A new field in credentials, and one rogue keeper must not cause a 404 either. |
| SHA-256, cut to 64 bits and added up | It stops one twin. But a publisher can write keys of its own to both sides, and then two sums meet after 2^32 tries, or far fewer with a hundred keys (Wagner, 2002). |
| A salt for each comparison | Nothing could be kept from one report to the next: a pass over 67,000 records for each. |
| A Merkle tree | Spans begin anywhere, and the holders' digests must follow single additions and removals. Both would need new structures. |
| **A sum of 2,048 bits, hashed to 128 for the wire** | Chosen. The same structure, no secret and no new message. |

Each entry seeds ChaCha8, whose first 32 words are added lane by lane. This is the construction of LtHash (Lewi and others, 2019), at an eighth of its
width. By our own estimate, Wagner's attack with a publisher's whole quota of a million records takes 2^117 steps, and lattice reduction finds no
relation with coefficients of one. Nobody outside has checked that. The 128 bits on the wire put a birthday attack at 2^64.

**The cost,** measured by `BenchmarkFullIndex` with 1.6 million records on a busy machine: 69 µs for the digest of a leader's span, and 1.9 µs for
an insertion. A page's sum is made when a digest first needs it, so loading hashes nothing and tables that are only queues never pay.
The first digests after a start take 0.4 s at each depth in all, about 16 ms for each leader's span. Sums take 3 bytes a record. A digest is 8 bytes longer on the wire,
and an empty one 8 shorter.

The holders' digests of shared blobs, and the proof of what a listing left out, use the same sum. A listing's fingerprints are still easy to match,
but they are only guesses, which that proof checks. A location enters through a weak hash. It is a hint that any keeper can overwrite anyway.

**My wrong guess** was that a keyed hash would do, as the review had suggested. The attacker is a member, and has every key that all members have.
