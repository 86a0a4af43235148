# Storage, second design: who repairs, and how a get finds what has moved

## The problem

An independent check on real processes lost thousands of acknowledged blobs to four deaths 90 s apart, and to two crashes five idle minutes
after two emptied disks. In the first design the keeper that *should* hold a blob pulled it. It first had to learn the key, and keys were paced to the
gossip budget, 50 a second, while the machines that had the copies did nothing. Our storms had 40 blobs a seed, and could not see it.

The same rule, "the first four in line hold it", also moved copies whenever the line changed, and filled disks unevenly. Shedding, stand-ins, wards and
strays were four patches to that. 54 of our 87 bugs were in that one package.

## How a get finds a copy that rank no longer predicts

If a change of rank moves nothing, then after 12 keepers become 48 about 30% of blobs have no copy on their first four, and 6% none on
their 24 (reckoned). We weighed three designs on paper, and built one.

| | Moves | What else it needs |
|---|---|---|
| Bare keys, and move a blob that falls out of sight | 30% of blobs after that growth. With half the campuses off at night, lists reach twice as far, and blobs fall out of sight every dusk and dawn. | Holders outside the list must keep announcing themselves, which was the strays' fault. |
| A pointer on a high-ranked keeper, as in PAST | Nothing | Somebody to watch the pointers and replace them: wards again. |
| **The key's record names the holders** | Nothing | A version, so that anti-entropy can pick the newer. A miss costs one more round trip. |

The record has to be handed on to new keepers anyway, so the hint rides along for nothing but its bytes. The promise on maintenance allows a
delivered key 40 of those. A record with four ids is 68, and 36 once sorted keys drop their common start and a holder is spelt out once a page.

The hint is derived, never the truth: holders compare it with what they know in every sweep, and send a new one if it would mislead. A put's record names three
holders and the fourth copy does not update it, so a put still writes one record.

## How a holder knows its partners

| | After a restart | Sees rot, rollback, an emptied disk |
|---|---|---|
| Ask all neighbours about all blobs | 25 MB of questions for 130,000 copies (reckoned): 80 minutes of the maintenance budget | Only by asking again |
| Trust the key's record | At once, but only for keys whose list it is on | No |
| **Log each copy's other holders, and compare a digest with each partner** | At once | All three, as one mismatch |

The third needs no disk ids and no events, and its heartbeat is the failure detector as well. We had planned a shortcut, "its digest is empty, so drop it from
every blob", and left it out: a partner that is one message behind looks the same on a short arc. Asking costs 32 bytes a blob.

One holder acts, by lot, and the others after 20 s. Two that act at once pick the same keeper by the same rank, so the race makes one copy.

## What we kept, and what went

The fallback partition stays. The contract would allow refusing a put when under a third of its keepers answer, and dropping it would halve a 404's cost. But with
half the campuses off at night, about 1% of partitions would refuse every put until morning (reckoned), and a course of 200 files would then nearly always fail.

| | First design | Second |
|---|---|---|
| Lines, without tests | 6,834 | 9,371 |
| Numeric constants | 197 | 166 |
| Methods on the largest type | 102 | 32 |
| Mechanisms gone | | shedding, wards, stand-ins, strays, the census, pacing of keys, warm and cold, timed write-offs, founding by default, patches |
| Mechanisms new | | weights, locations in records, partners' digests, heirs, stamps, usual absences; and against rogues: passes, quotas, witnessed histories, signed notes |

So it is longer, and only the first six of the new mechanisms replace the ten old ones. About thirty of the constants went by making all waits of
[five scales of time](../../internal/storage/budget/time.go), and the rest with their mechanisms.

## Wrong guesses

- *A drain is over when the copies are gone.* The drained machines were still members, alive and so never replaced, and switching them off cost the quorum.
- *Down is not out* should hold for configurations too. It must not: see [restarts.md](restarts.md).
