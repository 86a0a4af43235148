# A cold start lists the store afterwards

**Problem.** A lab with 270,000 copies and a cache of 130,000, on the modelled spinning disk of [the disk's queue](a-disk-is-a-resource.md), served its first get 128 s after a reboot (measured).
It made 11,315 seeks. ext4 lists a directory in the order of its hashes, at a seek for every 35 names, and both directories were listed before the node listened.
The journal already says which copies there are. It lacks only their sizes, without which `store/KEY.SIZE` cannot be named.

**Floor, reckoned.** The journal's 70 to 100 MB are under a second of the disk, and four seconds of a processor.

| Option | Verdict |
|---|---|
| List in parallel, from many places in the hash order, so that the drive can sort the seeks | Not built. It leans on ext4's cookies and on a directory that is not scattered, and does nothing for a server's four million names. |
| Put each size in the journal's entry of holders | Not built. It is a new stored format, and the first start after the upgrade is slow anyway. |
| Keep an exact index, and trust it if the directory's time of change is the one noted | Not built. After a power cut on a busy lab it never is, and that is the case that matters. |
| Race the listing against a timer | Not built. A listing cannot be called off, and its seeks slow the journal's reading. |
| **Keep the sizes alone in a disposable file, and let the journal say which copies exist** | Chosen. |

A key has one size for ever, so `store.sizes` can be incomplete but not wrong. Nothing has to be taken out of it when a copy is deleted, older programs pass over it, and its loss costs one slow start.
New copies are appended within two seconds. Stores of under 4,096 copies have no such file.

**The store is still listed first** if the journal is damaged, if over 1% of its copies have no known size, if any of 16 sampled files is missing, or if opening those shows that the listing would take under two seconds.
So an SSD starts as it always did, and so does a store whose volume is not mounted.

**While the listing is incomplete** the node is as sure of its files as a running one is between two audits, but an operator is likelier to have been at them. So:

- It says of every blob that it may have a copy, which keeps any get from ending in "lost". A 404 never rested on copies.
- `ok-to-stop` counts none of its copies, and cannot tell whether the node itself may stop. A drain does not end.
- It reports `listing`. `health` warns of that if it is over one keeper in fifty, as for labs that are down. Below that, a file that was deleted by hand while the machine was off counts for those minutes.
- A deletion elsewhere still needs this node to read its copy.
- Copies of the last two seconds before a power cut are unknown until they are listed, and partners may replace them meanwhile.

The cache is listed for half a second, and the rest once the node runs. Until then it takes no new copy and is not resized, since it does not know its own size.

| Measured | First get | Seeks until then |
|---|---|---|
| 51aabf68 | 128 s | 11,315 |
| The store from the journal, with the cache listed in the background from the first moment | 13.4 s | 1,254 |
| The same, with the cache's listing put off until the node runs | 11.7 to 14.5 s in [three runs](../runs/spinning-disks.md) | 963 to 1,353 |

**Wrong guesses.** We expected a listing in the background to cost the start nothing. It put a seek before each of the start's own, and between the journal's reads.
It also logged "the disk hangs": one batch of 4,096 names took over three seconds on a shared arm. A batch is now 128.
A stop waited for the whole listing until we noticed, and now does so only when the node reopens its folder.

**Left.** A server with four million copies starts in 28 s on a fast disk, all of it processor time (measured, on shared cores). On a spinning one it took 18 minutes (reckoned). Its listing still takes that long, in the background.
