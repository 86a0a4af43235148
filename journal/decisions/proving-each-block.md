# Proving each block by the key alone, and passing it on

**The problem.** A campus's home must pass a body on while it arrives: without that, the prototype's p99 at a bell was 2,000 ms and not 1,150. But a key is the plain SHA-256 of the whole body,
so a relay passed on what it could not check. One faulty home spoilt 70 gets, 93% were in time, and nobody could be blamed (all measured on the prototype). A node can afford one pass of hashing, which is a third of a get's floor.

## Who vouches for a block

Only the last option was built. The others are reckoned.

| Option | Hashing at a reader | Who must be trusted | When that one lies |
|---|---|---|---|
| A hash for each block, listed by the holder | twice | the holder, and every relay of the list | All bytes cross in vain. A relay cannot show whether it forged the list or was given it, unless lists are signed |
| The list's root in the key's record | twice | the publisher, or a quorum | Records grow, old blobs have none, and the home needs a quorum read first |
| SHA-256's own states at the blocks' borders, sent as a list | once | as in the first | It shows only at the last block |
| **The same states, with the body sent backwards** | **once** | **nobody** | |

We first took the third for the answer, and looked for somebody to sign the list. But the last state can be checked at once: it leads to the key by the last block. That proves the state, and so the block before, and so on.
No client sees a byte before the whole is checked, so the order on the wire was free to choose. The idea of checking a Merkle-Damgård hash backwards has been proposed before, for large blocks in IPFS.
The hash's padding holds the length, so the first block also proves the size. A forgery takes a collision in the compression function.

The price is 32 bytes in 60 KiB, and that the store writes a copy from its end. NTFS fills such a file with zeros first, which should about double a copy's writes on Windows (not measured).
A relay passes on only the gapless start of the chain, which cost the prototype 8 ms of a cold read.

A block is 60 KiB, and not 64, so that it fits with its state in one batch of 53 datagrams. That made disk writes dearer, until they were [gathered](a-gets-processor-time.md).

## Blame

Chunks used to be asked of any source. A wrong block would then have several suspects, who must each send alone. Now a source *claims* a whole block, and a hedge is a second claim with a buffer of its own.
So the first wrong block convicts one node, and the transfer goes on with the others. A hedge can waste one more block than before. Batches stay whole: a get's sends fell from 430-500 to 49 (measured).

## Bytes that outlive a transfer

One design kept the transfer open when its sources had failed, and called back for more. Every step of a get would have had to share that object.
We chose to end the transfer as before, and let the *body* linger for three seconds with its readers. The next fetch of the key carries on. Storage's code needed no new state.

## Signs of life

A reader asks a relay only for what its last note says is there. At first a source answered any pull with a note if it had sent nothing for 20 ms.
With 40 readers waiting on a 2 MB/s uplink those notes were some percent of the link (reckoned), outside the pace. Now the reader asks for one, after a sixth of its patience.

Four fresh laptops in a row, behind a home 30 ms from the holder, have 2 MB after 297 ms, where the floor for the first is 190 (simulated). That is 20 ms a hop: the block's own 5 ms, a note and an ask, and the short queues at both ends.
With the old first pace of 32 Mbit/s, and 0.1% loss, it was 419 ms, against 320.
