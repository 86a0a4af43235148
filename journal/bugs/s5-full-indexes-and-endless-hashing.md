# S5: a publisher that filled the key indexes, or kept a holder hashing (open for the indexes)

**How it showed.** In one night, and within its quota, a publisher filled the keepers' indexes with notes. All puts were then refused, even after its revocation.
And each request to store a blob that a holder had made that holder hash it, without limit. Found by an independent review of 7103b56.

**Cause.** The quota on records was a rate, with no total. The hashing had no quota.

**Fix.** A keeper takes a publisher's record only while all that this publisher has brought is less than the room that is left. So one publisher gets half of the index at most,
a second half of the rest, and there is always room for one that has brought little. The counts are in the log, so a restart renews nothing.
A member may have 256 MiB hashed in that way at once, and then 64 MiB a second. Further requests wait, since a refusal would send an honest put to other keepers and make surplus copies.

**Still open.** Made-up records stay after a revocation. Dropping a revoked member's records was rejected: nothing tells them from those of its acknowledged blobs, which would get a false 404.
A member that may store, or a publisher that gives each keeper other records, can still fill the five sixths of an index that other keepers' word may fill. Puts then go on, but those keepers
take over no more keys. A total for each keeper's word would stop an honest newcomer, which learns everything from one or two. The README lists this.

**Tests.** `full_index_test.go` and `index_room_test.go` in `internal/storage`, and `TestAPublishersRequestsToStoreWhatIsStoredWaitForItsQuota` there. All fail without the fix, and `TestKeepersShareRecordsAgainOnceAMemberThatFilledTheirIndexesIsRevoked` is expected to fail.
`store_hashing_linux_test.go` in `internal/attack` plays the same on real nodes, but can only fail on a machine that hashes faster than the quota.

**Cost.** One publisher can have three million records at a keeper, where it was six; a full lab machine has a million and a half. Putting again what is stored goes at 64 MiB a second
for each holder. The log has a new kind of entry, which older programs take for damage. Nothing was measured.

**A second attempt, which failed.** The total was tried for keepers' word too: no keeper may bring more than it leaves room for. That makes the expected failure pass, since it feeds one index.
It was not kept, because it does not help a network. On a bench of five keepers a rogue gave three of them 147,059 notes each, all different and all within the total.
The first then refused 73,529 of the second's, and a newcomer 110,295 of the first's. Honest keepers pass a rogue's records on as their own word, and must all end with the union of them.
A total that 24 keepers' union would fit is about 100,000 records, which honest leaders pass on many times over.

Three other ways were weighed and not built:

- *Dropping what the revoked member brought.* Elsewhere it came on honest keepers' word. And a rogue may be the one through which an acknowledged key was handed on, whose loss is a false 404.
- *Dropping records that no holder confirms.* A blob whose holders are all cut off or lost looks the same, and must get 503.
- *A publisher's signature in every record.* That would make the total exact. It triples a record's size, and unsigned records from before it would still have to be taken from any one keeper, which is the same hole.
  It could work for a network that is founded with it, and is the way left to try.

## A full index took no new locations

Found by reading. Once an index was full it refused all that other keepers said, also where a known blob had moved to, which takes no room. Its records then went stale for good.
Only new keys need room now (`TestAFullIndexStillLearnsWhereItsBlobsAre`, which fails without the fix).

## Why a revocation cannot end it

**A third attempt, which failed.** Each revocation opened half of the free room to keepers' word. That passes the expected failure, and mends five keepers that were all given the same made-up notes.
Where each was given others, they filled the new room with each other's at once, and still refused 5.8 million times. Every later revocation, of anybody, then halved what was left for puts: from a million records to 229 after twelve (simulated).
So it would turn 503s for absent keys into a network that takes no puts, and was not kept.

**No rule on room can do better.**

1. A made-up record that an honest keeper has taken is, bit for bit, that of an acknowledged blob whose holders and other recorders are all dead. That key may never get a 404, so neither record may be dropped.
2. A keeper that takes a partition over, and may then deny keys, must therefore have the records of all the former keepers.
3. A rogue can give each of 24 keepers other records, as many as each will take. Their union is then up to 24 times what one takes, so 120 million keys, or 3.8 GB.
4. To take a twenty-fourth as many would leave room for 250,000 records, where a full lab machine has 1.5 million honest ones.

So the union must be bounded where records are made, by a publisher's signature in each and a quota for each publisher, or the index must be on disk.

**Nor does another encoding bring a full index under 300 MB.** The rogue chooses each record's key and four holders, which are 64 random bytes, so six million take 384 MB. Without any holders they take 192 MB, and as much again while the log is rewritten.
A lower bound would fit: 2.6 million records took 291 MB (measured). But a keeper of the last release may have more than that honestly, and would take no put after its upgrade.
