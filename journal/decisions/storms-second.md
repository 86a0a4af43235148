# Storms for the second design

The first storms excused a false 404 in one seed of 25, by asking the nodes what had happened, and could not see loss with 40 blobs a seed.
The judge is now written from the contract, and from what the world saw each disk sync. [The manual](../../docs/testing.md) has its rules. All figures are simulated.

## Sweeps

| Seeds | Failed | What had changed before it |
|---|---|---|
| 200 | 40 | The new judge and the campus faults. |
| 200 | 8 | A written-off machine goes on as an heir, and no history is dropped. |
| 300 | 3 | Hand-offs compare keys alone. The oldest retirements are remembered. |
| 4,500 of 5,000 | 61 | A write-off retires a configuration only when nobody else is pending. Most of these were the judge's own mistakes about chains of rollbacks. |
| 7,832 of 8,000 | 11 | Drains, heartbeats, and votes after a proof of rollback. Two more kinds of 404 were counted apart. |

The seeds that are missing ran into the sweep's time limit, or shared a batch with one that did. Those that we looked at had large catalogues, and such a seed can take minutes.
[bugs.md](../bugs/bugs.md) lists the bugs. The last sweep excused these:

| Case | Seeds | Times |
|---|---|---|
| A write-off that names a recorder | 494 | 7,086 |
| An unwitnessed rollback on two campuses | 61 | 571 |
| Every recorder on one campus, and undone | 150 | 4,191 |
| Split by a write-off that names no recorder | 4 | 27 |
| A late witness | 5 | 17 |
| Every copy destroyed | 1,405 | 199,130 |
| Doubt until the operator's order | 3,051 | 3,051 |

Only the first two false 404s are the contract's. Orders are needed so often because most fleets are small, and a fault takes up to four fifths of their disks.

## Choices

**A write-off that names only some.** An order named five of nine members across a cut. That retired the configuration, and the other four had recorded a key.
We could excuse it, as the model's check does. But waiting avoids it, so a write-off now counts only when nobody else is pending. The price is that the order must name every silent member.

**What no waiting avoids.** If an island writes off the mainland, it must then take puts, and the mainland has never heard of the order. Its 404 is for a key whose
recorders nobody named. It is counted apart.

**Late witnesses.** An heir hands off two seconds after it starts, and that cannot be taken back. A witness keeps its stamps in memory. To meet the contract's letter, stamps
would have to be on disk, and a proof would have to reopen retired configurations. Neither is built.

**A proof of rollback** used to make a node a stranger to everything. It now only makes it nobody's heir, for it has forgotten nothing of its own run.

## Wrong guesses

We took a rollback for a stretch of time. With two snapshots, a disk can go back into a life that was itself erased, so the judge now follows which process's writes each disk has.

## A stricter judge

An independent check handed the judge two false 404s, and it excused both. The sweeps above were judged that loosely.

| It excused | Because | Now |
|---|---|---|
| A 404 after ten recorders had answered with the key | Everybody was silent for 80 s after the asker's restart. | The judge follows each get's calls on the wire. Who replied to one is not silent. |
| A 404 after every disk was emptied | Two rollbacks, from ten minutes before the put, never expired. | A rollback must have erased the record or its configuration, and expires when its machine records the key afresh. |

In seeds 1 to 300 the new rules condemned one 404, in seed 170. A campus was cloned and cut off, and took a put. The old judge had excused it by another
campus's clones, which were gone before the put. It is "one campus undone", but the judge saw a witness: it had credited a datagram that was sent before
the cloning with a write made 7 ms after. A datagram now shows its sender's life only as far as the sending.

## The last eleven

| Seeds | What happened | Since then |
|---|---|---|
| 2 | A campus was emptied and then restored, which the judge did not see as a rollback. | The judge is mended. |
| 3 | A drain that ended at once, a backlog retired one step a minute, and heartbeats starved by news. | Changed on a reading of the trace, with no large sweep after it. |
| 2 | "Nothing lost": under six or more cuts at once a holder's view held only itself, though a path to a keeper was open. | Open. The judge may ask more than the ring promises. |
| 1 | A false 404 on one campus, rolled back to before it grew, while newer machines had the key. | Open. |
| 3 | A drain that did not end, one that ended early after a cut, and a 503 for an absent key when no leader was in doubt. | Open, and not understood. |

## The last sweep

Seeds 1 to 20,000 at 483e895 had 22 failures. Their causes were mended for drains, for blobs whose primary was swamped, for a campus's only copy, for proposals
that nobody confirmed, and for a history started afresh too soon. An independent check then found two of the judge's excuses too wide, and they were narrowed.
The same seeds at fc0aa97 are dealt anew. 22 of them were stopped unfinished, and **30 of the other 19,978 fail**. None has been traced to its cause.

| Broken | Seeds |
|---|---|
| No false 404, though a recorder could have told the asker | 1983, 2247, 2265, 2555, 5561, 5644, 11650, 12094, 12240 |
| No false 404, with no excuse | 4361, 4900, 11436, 14417 |
| Puts and 404s work again | 1182, 2131, 10564, 13621, 16261, 16548, 16835, 18376, 18781, 19146 |
| A drain ends; a drained machine is not missed | 2773, 5869; 6423, 7698, 13316 |
| Under three copies for a minute, with room in reach | 3295, 11682 ([traced since](copies.md#three-storms)) |

We looked at the faults of eight of the false 404s, and each had a campus's rollback or a write-off.

| Excused | Seeds | Times | By the contract? |
|---|---|---|---|
| A write-off that names a recorder | 1,319 | 18,005 | Yes |
| An unwitnessed rollback on two campuses | 147 | 1,776 | Yes |
| Every recorder on one campus, and undone | 436 | 9,750 | **No** |
| A late witness | 29 | 136 | **No** |
| Split by a write-off that names no recorder | 1 | 3 | **No** |
| Every copy destroyed | 3,647 | 716,860 | Not judged one by one |
| Doubt until the operator's order | 7,708 | 7,708 | |

The same check planted two bugs that the storms excused, and only unit tests and stories caught: one write-off retiring a whole configuration, and no witnesses at all.
