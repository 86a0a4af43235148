# Holders that were misjudged, and repair in batches

An independent check played things that happen at a university on real processes. Two of them lost blobs, and four wasted a link or blamed
the innocent. Each is now a test ([bugs.md](../bugs/bugs.md)). Figures are measured on loopback, on a machine that other work kept busy, unless they are called simulated.

## Asleep, or dead?

A machine that fell silent within an hour of its usual night counted as live. Two that died before closing time were not replaced, and two more deaths lost 8 to 15 of 2,000 blobs.

| Option | Why, or why not |
|---|---|
| Drop the state | Every night, each blob with two copies on closed machines would be copied. |
| Narrow the hour's slack | A machine knows its habit only by the hour, and one that dies in that hour is still missed. |
| Asleep if most machines that are due to be off are silent | A campus that closes at three vouches for a death on one that closes at six. |
| **Asleep if most with the same hours are silent, and at least three; its own campus decides if it has four** | Chosen. Two crashes can never vouch for each other. |

It must also have fallen silent in those hours, or a machine that died at noon would come back to life at dusk. The first to close is believed for 20 s.
Simulated, with 600 lab machines and half the campuses off at night, ten nights move 16.0 TB where they moved 15.7.
That model closes every campus in the same minute. Where a campus has under four machines among a node's partners and closes well before the others, its copies count as down until they follow.
A machine that dies during the night is still not missed until morning. Nothing can tell.

## The wait for a dead holder

It began again at each restart. Saving the date of the silence is simplest, but the first machine to be switched on after a weekend would then find all its partners out.
So a node saves how long it has itself waited. A write-off holds until the machine has answered since the order's date, which makes old orders harmless when they are read again at a start.

## Files that go, and errors that pass

Sampling one file every two seconds would find a swept store at once, and a few missing files only in days. Listing the folder finds both for a microsecond a name, so that is done,
at a thousandth of the node's time. With it, 3,000 blobs had three copies again within seconds, where 90 had been lost.
A file that cannot be read used to be deleted. A fault of a shared volume would have done that on many holders at once. It is now replaced but kept, and counts again if it recovers.

## Full disks

A keeper whose journal fails resigned, for as a leader it blocks its partitions. When all failed together there were no keepers, and up to 90% of gets failed.
"Stay if few are left" does not work: all see the others well, and go together. So a keeper first gossips that it is failing, and goes 5 s later only if a quarter of its view, and three, are not.

## Three storms

- **11682.** One machine had the last copies of 20,000 blobs. It had 64 jobs, each of three round trips, and made 265 copies a second (simulated). Batches mend that: the like story takes 25 s where it took 55.
- **3295.** A node was cut onto an island with two others that it had given up for dead 40 s before. It had no successor for 65 s, and tried only its seeds. Repair had no target: the fault was the overlay's.
- **3374.** A holder and a keeper were alone on an island, and strangers. The keeper had joined behind a cut, through a host that had lost the holder. We could have excused that in the judge, as no datagram had named one to the other.
  Instead a tiny ring now passes its silent peers on. A large one takes none, so nobody can aim a fleet's knocks. In storms of nothing but islands, with 45 s allowed for repair, 3 of 600 failed before and 3 of 1,800 after.

## Repair in batches

A job for each blob asked one keeper after another, and the keeper asked every holder for an offer. Now a holder decides on up to 512 blobs at once, and sends each keeper one call with tickets.

| | Before | After |
|---|---|---|
| A full fleet that cannot repair, busiest node | 16,000 B/s | 1,900 |
| A store that refuses files, busiest node | 238,000 B/s | 1,700 |
| A split of 300 nodes, datagrams a second on each (simulated): offers, calls to copy, new records | 5, 3.1, 9.2 | 0, 1.7, 2.9 |

- **Who is full** comes with each reply, as the store's use and limit, so the holder can apply the keeper's own rule. A plain back-off for each keeper would have kept small blobs from a store that had refused a large one.
  So did our own trials, until they set no room aside (storms 2347 and 11846).
- **A busy keeper queues** and does not refuse. Refusals were bytes that delivered nothing, and sent a primary and its backer to different keepers with the same blob.
- **A new record** was due as soon as under two of the named holders were live, which is a quarter of all blobs in a split. One live holder serves a get, so the second may now be away for ten minutes.
- We guessed that repair made most of a split's lookups. It made none: they were gets' searches for holders on the other side.
- With 200 blobs on a machine a batch holds one or two. Waiting 2 s for the rest of a failure's news saved three calls in ten.
- A new holder took the holders that were down for out, as it had never met them, and made a fourth copy. On slow links that held third copies up. It now takes the sender's word.

**Under the ceiling.** Heartbeats and comparisons are maintenance. Comparisons that find a missing copy give their bytes back, and go on at full speed for as long as they do.
We first let every list of keys pass as repair. With 40,000 blobs, holders then spent 17,000 B/s for two minutes after a cut, telling each other of surplus copies (simulated). Such checks now come last.
The price is that a node whose ceiling is in debt is blind to an emptied partner. While reports could still overdraw it, that failed one storm in fifty.
Repair's own calls to dead keepers did the same in one storm of thousands. They are counted, but no longer take the heartbeats' room, so such a minute can pass the limit.

**A reserve.** The ring's gossip comes first under the ceiling, and under heavy churn it takes all. In storms 3361 and 15776 a holder had less room than a heartbeat must leave for over 100 s,
and took dead or emptied partners for live. Three earlier patches had each let one kind of news round the ceiling.

| Option | Why, or why not |
|---|---|
| Give up a partner that has not been heard for long | Every busy node would start a repair, just when it has least to spare. |
| Let heartbeats past the ceiling | After a restart a node has hundreds due at once, and any keeper could send it more. |
| **700 B/s of a node's own watch, and 700 of its answers, are as urgent as the gossip** | Chosen. That is more than the heartbeats of a calm, and a flood of requests cannot take the node's own share. |

We thought that one of those patches could then go: checking up to 1,000 shared blobs of a restarted partner one by one. In storm 16837 the heartbeats of 90 partners left the comparisons nothing, so it is back, for a comparison that has waited ten seconds. The gap between heartbeats also grew with partners that were long dead. It now counts the live.
A burst of growth can also leave a ceiling in debt for a minute (storm 500497, with 45 s allowed for repair), so the reserve holds through a debt of up to a twelfth of the minute's bytes.
In `shocks` with 600 nodes, the busiest minute after a fifth is lost was 8,007 and 7,472 B/s without that, and 8,118 and 6,341 with it (simulated, two seeds).

**Surplus hid loss.** Only the side that listed more compared, and slowly while it found only surplus copies. In storm 2280 a holder had forgotten a third of its entries, and its partners
had lost a few copies to a rollback. It waited over a minute for them to finish. Shorter keys in the checks would only have moved the size at which that happens. A copy vanishes unannounced only while
its machine is down, so after a restart both sides now compare once, at full speed. The price is a burst over the ceiling, of up to 32 bytes for each shared blob, if a restart comes before a cut has been made up.

**Dead strangers.** A holder that had no address for another waited 30 s for it after each start, in case the ring had yet to find it. In a term of power cuts nobody runs for over 33 s, and a real run lost a blob.
The wait is now ten seconds, which repair waits anyway, and none for one that was down when it was named. Simulated, with 500 blobs and 40 cuts, a blob still had only two copies at the next cut 54 times before (one seed), and nine times after (mean of three).
We also tried waiting for no fourth copy once holders on two campuses are down. That kept 78% of the blobs at four copies and not 25%, but the count at two copies only fell from eleven to seven, so it was left out.
It also doubles the work when two machines are down together: 422 copies for 200 blobs that lacked one (simulated). And it has the odds backwards, for of two holders that are down one is likelier to return than of one.
So in such a term most blobs have three live copies on three campuses, until the twelve hours are over or the dead are written off.

**It is not smaller.** The four packages had 1,688 lines and have about 2,280. The three callbacks between them are gone, and so are the job's own retries, time limits and two byte budgets.
One call for each blob would save some 200 lines, and cost two more datagrams for each blob, and two for each half second that it waits.

## Stalls

Rewriting a full machine's log held the protocols up for 200 ms. Encoding it on another goroutine needs a table that is copied on write, and a journal that learns its length late.
The log is instead read in steps while it changes, and all that was appended meanwhile follows. That is right because a record overwrites.
`BenchmarkStalls` has five full machines in one process. Its longest call took 22 ms, and the next 17.

## Left

- On slow links, 16 lectures have three copies after 300 to 330 s, of a least possible 268, and each is sent once.
- Where half of all paths between laptops are broken, each new holder reaches too few of the others, and makes more copies: six a blob in one storm.
- The case with every disk full failed in one run of twelve: absent keys were in doubt 90 s after the space was freed. It has not recurred, and 40 simulated runs did not show it.
