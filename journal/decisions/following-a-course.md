# Following a course

A student could keep nothing for the train. Only what had been viewed was in the cache, and one new edition made even that a 503.
`driftwood follow` now keeps a course whole. No protocol changed. [The manual](../../docs/guide/students.md) has the promises.
The options that lost were reckoned, not built.

## Which edition the name leads to during an update

Three rules pull apart: the old edition stays until the new is whole; a node never serves an older edition than it has served; and `confirmed` is false only without a quorum.

| Option | Verdict |
|---|---|
| Watch with the ordinary lookup. | That counts as serving, so the name would move before one byte had come. |
| Hold the name at the old edition, unconfirmed, until the new is whole. | Best for the train. But with a full disk a student who is online would get a superseded exam for ever, and `confirmed` would be false beside a quorum. |
| **Watch with `Peek`, which serves nothing, and hold the name only without a quorum.** | Chosen. |

The price: a reader who opens the name online in mid-update, and then loses the network, has the name at an edition that is not whole. The old one opens by key, and the page offers it.

Two promises bend, and neither gives a wrong answer. Without a quorum the whole edition is served although a newer record may be in reach,
since a node that is itself a keeper has the record and none of the files. And files of a followed course wait 1.5 s for a quorum, not 8 s, so a slow one shows as unconfirmed.
`GET /v1/courses/{name}` waits in full.

A range by name with no `If-Range` needs the earlier editions, to prove that the path never had other bytes. So their list and up to 4 MiB of their folders are kept too.

## Where the bytes lie

Pins in the cache would be shared with other nodes for free, but the cache syncs nothing and shrinks when the disk is short. One store for all courses needs reference counts that outlast a crash.
A folder for each course needs neither: what stays is what a walk of its manifests names. Two courses that share a file keep it twice.
The folder stands in front of the node's get, so every gateway and `fetch` use it. It is not offered to other nodes, so a lab machine that follows helps its campus only by its cache and its public port.

## Watching

One listing every ten minutes, give or take a quarter (simulated: 115 to 193 calls a day is the test's bound). Reckoned: 60,000 laptops with five courses each make 500 listings a second in all,
and a course that all follow costs its keepers 100 a second, plus 40 for starts at 4% churn a minute. Pushing would need a new protocol.
Rounds are closer after `follow` (from 5 s), but not after a new edition: that would bring all followers to the keepers about ten times as often, at once.

## Times

Measured once with `BenchmarkFollow`: the network in memory, files of 1 kB, ext4, one core of a busy machine. In milliseconds.

| Files | Follow | Update of one file | Check every byte | Restart | Open a file | Unfollow | Erase, afterwards |
|---|---|---|---|---|---|---|---|
| 10 | 37 | 24 | 9 | 0.7 | 4 | 11 | 7 |
| 1,000 | 402 | 26 | 40 | 2 | 10 | 0.7 | 264 |
| 10,000 | 5,478 | 97 | 317 | 14 | 18 | 7 | 2,443 |
| 100,000 | 46,193 | 859 | 3,248 | 178 | 11 | 143 | 23,099 |

An update fetches only what changed, but walks both editions' manifests on the local disk: 9 µs a file. That is the one cost that grows with the course and not with the change.

## Wrong guesses

- *The old edition can go as soon as the new is whole.* The test that cuts the power at each step of an update failed at step 41, in one run of two.
  Nothing was lost: the restarted node finished the update from its own disk, and erased the old root between a reader's lookup and its get. A student in mid-lecture would meet the same. The old edition now stays two hours more.
- *The first failed part may end a round.* The browser test withholds one file of two, and the other was cancelled with it. A round now goes on past 16 misses.
- *A file that cannot be read has rotted.* One passing I/O error would have deleted a sound part with no network to replace it. It is now only set aside.
