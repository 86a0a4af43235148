# An independent check of the changed tests, and of proving each block

It read every change since 5b38f93a to an existing test, judge, trial bound or model, and ran the old bounds on the new code where they differed.
Every figure is simulated.

## What was wrong, and is mended

**No storm could break "right bytes".** Since bodies were passed on as they arrive, the model compared each piece with the world's truth, and gave the client the true body whatever had come.
So the judge compared a body with itself, and the planted "skip the hash" was missed by all 200 seeds that were tried. The model now asks the real hasher, and delivers what passed it (cc4003d2).
Seed 16 catches the plant, and three storms tell the same stories as before. Storms still do not run the chain's prover: the tests of blob, store and shelf do.

**Notices to a new home were upkeep that no node counted.** 250 idle students had read 32 parts, and one of their two labs lost its power. The other then took 5,584 B/s, of which 4,072 were notices, against 955 in the calm.
They are now spread and counted (5f0c4c6e): 3,205 B/s. A sender counts only a notice's body, without its headers or handshake.

## Bounds that the code no longer meets

Each has a row in the known issues, and a marked test.

| What | Bound | At 5b38f93a | Now |
|---|---|---|---|
| The last answer in a flood, on hosts of 0.00167 cores a node | 10 s | met on the test's 16 seeds; 2 of 64 are late, up to 10.7 s | 3 of 64, up to 15.0 s |
| Upkeep as seventy guests come by TCP, on 16 seeds | 5,000 B/s | 6,286 to 7,194 | 7,385 to 8,724 |
| Upkeep in a takedown of 3,000 keys | 5,000 B/s | put down to clients | 12,331 |
| Datagrams of offers for the dearest of ten gets | 8, raised to 11 | met | 9 |
| Datagrams of a put of 1 kB among busy keepers | 20, raised to 24 | met | 23 |
| Drops at the trunk of eleven fresh homes | 10%, raised to 20% | | 16% |
| The same of forty homes | the case was deleted | | 59% |
| A relay's hop | 15 ms, raised to 25 | | 20 |
| TCP's share behind a buffer of 5 ms | 0.4; the case was deleted | | 0.06 |

The deleted cases were never committed, so they were written anew. The bound of 10% is back for the three cases that meet it.

**The late answers fail their marked test.** Its guard of 12 s was set from 16 seeds whose worst was 10.4, and the next deal brought 14.9. The guard was left as it is.
The latest answers are refusals at the door, so they seem to have waited for the processor. Nothing that was tried mended it, on 64 seeds:

| Tried | Late seeds | Worst |
|---|---|---|
| A home that lags by 500 ms lends no large body | 1 | 12.9 s, and the median rises from 7.0 to 7.4 |
| A home that lags takes only one errand | 3 | 15.0 |
| A node that lags begins no third large body | 3 | 15.0 |
| The first and the third | 1 | 12.9 |

## Looser on purpose

- **Old takedown lists** reach a node that lacks them in 70 s, where the bound was 30, and a node that was away has ten minutes for 20,000 keys, where it had ten seconds. They now wait for room, as the contract demands.
  The old bounds still hold for the keys that the tests' clients ask for. The first test allowed five minutes, and now two.
- **Work for which 404s wait** may wait for as long as the minute is full. `TestOnlyRoutineWorkWaitsForRoomWithoutEnd` no longer tries it against an endless debt.
- **`TestNoMinutePassesTheLimit…` leaves out vital work,** which never waits. Only the trials bound that.
- **New trials share the cold start's bound of 6,600 B/s,** and `outages` has 6,500 for its patch night. No old trial's bound has risen.
- **`TestAGetEndsWhenItsLastTransferFails`** keeps its source off the readers' campus, and **`TestAWriteOffNamesTheMissingOrACampus`** loses labs where it lost laptops. Their assertions are the same.
- **`TestAPutTellsAFewKeepers…`** now demands the very keepers of the list, and not their number. It lets a member that has just left the list know the key too.
- **`TestAPrivateNodeAsksNoOtherReader`** now looks at what others have cached, where it counted the questions that they got. A question that led to no fetch would pass.

## As strict as before

- **Hosts of a fixed size.** Four tests sized their hosts by their own calm, which has become cheaper. The constants are what 5b38f93a measures: 0.36 against 0.364 cores, and 0.00218 against 0.00211 to 0.00220.
  Sized the old way all four fail, on hosts that are 23% and 70% smaller. On hosts 23% smaller the old code fails the repair too, with the same shares (11% and 18%, against 11% and 17%).
- **`busy-hosts`** has that size too, which is less than the 0.00267 that it had at 5b38f93a: see [its entry](../bugs/busy-hosts-shrank-with-the-calm.md).
- **`prices`** now picks a campus that lacks a blob, and the test of tunnels counts only its own datagrams. Their bounds are the same.
- **Stories that use up the ceiling** leave the room that the deleted calls left.
- **The judge.** `startedAfresh` passes over only lists with a member that never ran. `Settled` waits longer only for a machine that has found its clone, and so does `/readyz?voting`.
- **Replaced tests.** The storm that was bound to a seed is two stories, of which the one that still fails is marked. The gets' tests have moved to core, the rationing of names to campus, and the filled index to storm.
- **`TestAnotherLoginMayOnlyRead` and `checkFailsAfter`** lose a race of their own, and assert the same.

## What counts as upkeep

The roster counts. The catalogue's reader sends nothing unless somebody searches. Two kinds of bytes count as clients' though no client waits for them, and were not measured here:
the keeper that a lab meets with each get, and the passes in which a follower tells homes what it has.

## Proving each block

No way was found to give a client, a cache or a store other bytes than the key's, or to acknowledge a copy that is not synced.

- The last block is hashed with its offset and the true padding, which proves the size. The first must begin at SHA-256's initial value, and nothing is whole before it.
- A lingering body keeps its prover, so a later fetch goes on from what is proven. Another size displaces only a body of which nothing is.
- A body of which only the checksums were compared reaches other nodes alone, which prove it. `Shelf.Open` hashes it for a client or the store.
- An enclosed body is copied out of the link's buffer, and then hashed.
- A shared sync of the directory begins after every rename that it stands for.

Two tests were added. The store's fault at every operation now also tries the way by which copies come from other nodes, which it had left out.
And fetches of one key overlap and are cancelled among sources that lie about a block, a link, the order or the size: 100 rounds passed under the race detector.
