# Storms: simulating the whole node

The storage protocol was written in one go, and its rule for *not found* had only been tested bare. We wanted its first
test to be a hostile one, with a checker that knows the truth. [docs/storms.md](../../docs/testing.md) says what was built.
Every figure here is simulated. The trials were run before the last two rows of fixes below, or between them.

## Choices

- **One thread a seed, and many seeds at a time.** The ring's simulator splits one huge fleet over threads. A storm's
  judge must see every disk at the instant of an acknowledgement, so it has a plain event heap of its own. A seed costs
  about 0.8 core-seconds. The price is size: the largest trial, 10,000 nodes, took 15 minutes.
- **A few kinds of fault a seed**, one to five of 26, and mostly small fleets. With all at once nothing gets acknowledged.
- **Stories, not seeds, as regression tests.** Any change to a protocol gives every seed another history, so a named seed
  soon tests nothing. Each story was run against the code from before its fix. Two of our first four passed there, and were
  rewritten until they failed.
- **Bugs are planted with `go build -overlay`**, so no switch ships. Storms catch six of the planted bugs within three seeds.
  The race of two deletions took 335, so a story sets it up.

## What it found

We expected wrong 404s, and found none outside the excused cases. What gave way was liveness: 21 of the first 100 seeds never
mended. [bugs.md](../bugs/bugs.md) lists them. Most were one mistake, **a byte budget applied call by call**. A clerk decides only
on answers that are all under 5 s old. Short of allowance, it asked one node every 5 s, for ever.

| Step | Seeds that broke a promise |
|---|---|
| First run | 21 of 100 |
| Pay for a round whole; send a roster's seats once a report; stand-ins for full holders | 4 of 200 |
| The operator's order does not wait for the allowance | 3 of 1,000 |
| Charge real bytes; reports and deletions get allowances of their own | 2 of 1,500 |
| A burst of 1 MB for each clerk, whose debt ends with it; recovery must take 75 s, not 150 | 4 of 2,500 |
| Name more strays; a starting node joins a member that knocks | 3 of 1,500 |
| A founder hands over at once, and its sign-off is told | 2 of 5,000 |

Our wrong guesses:

- That a small burst (120 KB) protects the budget. It stretched a boot's work over minutes, in which puts made it dearer:
  one lab sent 13,500 B/s three minutes after the start. With 1 MB it is over within 10 s.
- That nobody need be told of a settled roster. Those who had no seat on it must be, or the news dies with two nodes.
- That dead seats can be sought ever more rarely, up to five minutes. A healed cut then took that long to end its doubt. It is
  now a minute, or 3 s for each seat outside the window if that is longer.
- One of the failures in 2,500 was the test's. Failing disks had shrunk a roster of seven to four seats, and two of those were
  destroyed, which the design says needs a write-off. The excuse for "under five keepers" now leaves out failing disks.

## The full run

Seeds 1 to 2,000 and 7,001 to 10,000, at "replica: let a founder hand over at once" (f27a4f8): 198,110 acknowledged puts
and 1,370,285 gets. **No verdict of safety was broken.** Two seeds did not mend in time:

- Seed 1981 had a blob still at two copies after 200 s. Its holders had used up their allowance for asking in vain (disks had
  been full), and that allowance also holds back the sweep that finds real repairs. Now only blobs that have failed before wait for it.
- Seed 8690 was the test's fault. Disks that went back to before their first sync are empty, and were not counted as lost.

The 200 s was itself a mistake: the deadline had been raised from 150 s after seeds missed it. It is 150 s again, and strays
report every minute in place of every two.

Service was back within 15 s of the ring, or of the operator's order, in 4,739 of the 5,000.

| Excused | Seeds | Cases |
|---|---|---|
| N1, lost blobs | 614 | 4,412 |
| N2, doubt until the operator's order | 1,199 | |
| N3, false 404s after a write-off | 282 | 3,504 |
| N4, false 404s after old or cloned disks | 12 | 105 |
| N9, false 404s after a second founding | 49 | 668 |

These are many because storms destroy up to four fifths of a fleet at once, and order write-offs in the middle of cuts.

## Ten thousand seeds

Seeds 1 to 10,000 at 99476b3, with the deadline back at 150 s. **None gave wrong bytes, a false 404 outside the excused cases, an
acknowledgement short of three synced copies, or a loss outside them.** Six missed a deadline:

| Seeds | Missed | Cause |
|---|---|---|
| 8612 | A blob stayed at one copy. | A census named the strays of its first key alone. Behind a lost blob, the stray with the last copy was **never** asked. |
| 4108 | Three copies, not four, after 150 s. | A stray that had answered its clerk did not report, and the clerk noted only those that reported. |
| 421, 3602 | The same. | Full disks had run the allowance for asking in vain into debt, which outlasted them. |
| 4716 | One node was never ready. | Its one finger had died, and a node does not check fingers until it is placed. |
| 9264 | A get was unanswered after 11 s. | Its transfer failed after the search's limit, and it then waited for its poll. |

So two of the six were not slowness: nothing would have ended them. Each has a story that fails on the old code.

## A second reading of the excuses

Three excuses were wider than [the promises](../../docs/promises.md), and were narrowed.

| Excuse | It was | It is |
|---|---|---|
| N2 | Any three lost disks, in a fleet of any size. | That, and each clerk in doubt must have no ledger, or a roster with a quorum that is really gone. |
| N2, failing disks | Every failing disk in the world counted against every keeper's view. | Only those in that view. The case itself is sound: a keeper that cannot sync gets no seat. |
| N4, clones | Once a clone was destroyed its empty disk differed on every name, for ever. | The names that the two differed on while both existed. |
| N9 | Any false 404 after a second founding. | Three nodes must have followed the second founding alone, on this key's slice or its annex. |

Narrowing N9 found a **false 404** (seed 3003 at 61d4276). A founder that was back with an empty disk acknowledged a put by its
roster of one, on an island with old nodes that knew nothing of the slice. A roster of one or two now needs three warm witnesses.

Our first rule for clones was wrong, and seed 8609 at 4642865 failed it. A clone signed a roster off and was destroyed; its original,
on an island, then took a name as the last of that roster's quorum. Nobody can know of that, so it is N4. The excuse now also
covers a name that a seat took for a roster which its clone had left (0f192a5).

**The same seed gave a false 404 again at 9a40d28,** and we widened the excuse again. A roster of 16 was renewed on both sides of a cut. The island's five seats were just its quorum, and the mainland's twelve just enough
to settle it without them: 17 votes, for one seat voted on both sides. Its clone was destroyed 5 s before the put; had it lived, the old rule would have excused the 404.
The node cannot tell a clone from a restart. Quorums that meet in two seats would bear one clone, but a roster of five could then not say *not found* after two crashes, so we left it as N4.
An independent check agreed on the cause, and found our new rule too wide: in 400 seeds it marked four puts where a seat had merely moved on past its clone. Now it marks none of those.

Seed 7869 failed at da73141 by a flaw of the judge, which looked for small views before each second of the storm, and so never after the last. In that second a cut of 4.7 s had left three of seven keepers
by themselves. They opened rosters of three, one of them was destroyed, and a quarter of the ring was in doubt until the operator's order. That is N2, and a real weakness of very small networks.

Left as they were: N3 is narrowed to the slice and not in time, and "nothing lost" is not judged where stores are tight.

## Sweeps while the protocol changed

12,500 more seeds, in five parts at five commits, broke seven verdicts: the two above, and these. [bugs.md](../bugs/bugs.md) has the fixes.

| Seed, at | Cause |
|---|---|
| 2364, 61d4276; 5715, 8e7d2e1 | A full holder's allowance was in debt when a keeper came by room, or a stand-in died. |
| 9736, 4642865 | A dozen overlapping cuts left up to 42 rosters on a slice, and every clerk in debt. |
| 12242, e794751 | A seat that was missed just after a heal was next sought 92 s later. |
| 10617, e794751 | With the write-off cut to 40 s, nodes forgot slices after 10 s, before any clerk had their sign-offs. Looks are now a minute apart or more, so storms forget less often. |

Most are the old mistake again: **a debt from a fault that is paid after the fault has ended.**

It is not proved that a slice always recovers once it has more than the 32 unsettled rosters that a ledger holds.

## Three seeds that we had explained, and not traced

Seeds 1 to 10,000 at f5fa135 broke *full copies* three times. We traced the first, saw that the other two also had tight stores, and
wrote that all three were a full holder's slow retries, which only more maintenance could cure. **That was wrong on both counts.**

| Seed | What we saw on tracing it | Cure |
|---|---|---|
| 504 | A blob needed two stand-ins. Its holder found one, and left the other to a sweep that 59 blobs were queuing for. | Go on down the line until there are four copies. It costs no more than the sweep's visit would have. |
| 2047 | No debt at all. Of the 24 keepers in the window, 21 were full; ten beyond it had room, and nobody would ever ask them. | Ask the rest of the view too. Such a keeper does not know the name, so it first has a third node confirm it. It is then found as a stray. |
| 9014 | No full disk was left. Three nodes ran, and one had taken over a ledger while **lacking three of its names**, every minute anew. | Digest the whole name. |

The last was a fault of safety. A digest summed only the last eight bytes of each name, and a key shares those with its alias. Where one clerk has
over half of the ring, and so both, a node with either passed for having the other. No seed had made a false 404 of it, since that
needs the right keepers to fail as well. Changing the alias's end instead was no cure: inverted, any key and its alias would add up to the same sum.

So the storms now end with the verdict *same names*, which looks at what the merges have left, and not at what a get happens to meet.
The lesson: **a missed deadline is a symptom.** Of the nine traced in the two full sweeps, four would never have ended.

## Full holders, once more

[An independent check](../runs/final-check.md) then lost four blobs on real nodes, in a fleet with 24 of 34 keepers full: 170 s after three had died, 11 blobs were still short when two more did.
A full holder has no copy of its own to miss, so it learnt of a dead stand-in only by counting again, within 300 B/s. Simulated in that layout, the seconds until every blob had four copies:

| | Eight seeds |
|---|---|
| As it was | 30 to 570 |
| No allowance at all, which gives up the maintenance budget | 30 to 80 |
| Remember who has each blob, and count it again when one of them leaves the view | 30 to 510 |
| **That, and believe a queued count only for keepers that are still in view** (259f26b) | **20 to 50**; up to 60 in 24 seeds |

The third row was our first guess. A count waits in the queue for up to a minute, and so could say "four" of a blob whose keeper had died meanwhile.
That still missed a stand-in whose copy rotted, or that came back empty, and seeds 453 and 8203 failed for it. [full-stores.md](full-stores.md) has the design that replaced these patches.

## Half of 200 nodes vanish

| Always on | Seed | Puts, 40 to 60 s later | Gets of surviving blobs | 404s before; 10 s after the order | Blobs lost of 1,000 |
|---|---|---|---|---|---|
| 20% | 1 | 100% | 100% | 0%; 100% | 33 |
| none | 1 | **97.5%** | 100% | 0%; 100% | 57 |
| none | 2, 3, 4 | 100% | 100% | 0%; 100% | 58, 72, 45 |

With no order, and the day's wait cut to five minutes, 404s were 0% at four minutes and 100% at six.

The miss is the rule's own: 1.8% of the ring had lost 19 or more of its 24 keepers, and nothing can tell that from a cut.
A model with nothing but positions on a ring gives 0.2% on average, and over 1% in one such loss of eighteen.

## A tenth of 1,000 members hostile

They hold their share of copies and seats, and then garble, drip, deny, forge and flood descriptors, or swallow, misroute or
usurp lookups: a seventh each. There was no wrong answer.

| Always on | Gets | Within 2 s | p99 (all honest) | Puts | Absent keys given 404 |
|---|---|---|---|---|---|
| 10% | 100% of 3,691 | 99.89% | 828 ms (334) | 95.3% | 32% |
| none | 100% of 3,613 | 99.70% | 1,148 ms (341) | 96.3% | 42% |

Again at f268c20, with a tenth always on. There was no wrong answer.

| Seed | Gets | Within 2 s | p99 (all honest) | Puts | Absent keys given 404 |
|---|---|---|---|---|---|
| 1 | 100% of 3,661 | 99.81% | 669 ms (322) | 97.2% | 75% |
| 2 | 100% of 3,668 | 99.78% | 813 ms (326) | 98.7% | 33% |
| 3 | 100% of 3,531 | 99.52% | 720 ms (315) | 97.0% | 75% |

One liar in a window who offers an absent key turns its 404 into 503. We left that: he could as well claim the name, and one
honest node's word for a name must always count. We did not trace the refused puts. Nobody here forges a ledger.

## Maintenance

Eight minutes of 4% churn a minute, with about eight blobs a node and no clients. Every node is read over every minute that
starts on a multiple of 10 s. "Counted" is the two layers' own meters; the wire has every datagram.

| Nodes | Always on | Mean B/s: counted; wire | Busiest minute: counted (overlay + storage) | Minutes over 5,000 | Busiest on the wire |
|---|---|---|---|---|---|
| 120 | 20% | 1,200; 1,206 | 2,644 (1,672 + 972) | 0 of 4,896 | 2,651 |
| 1,200 | 10% | 1,265; 1,269 | **5,754** (2,689 + 3,065) | 1 of 48,670 | 6,016 |
| 120, four seeds | none | 2,108; 2,250 | 4,412 to **5,407** (3,440 + 1,966) | 3 of 19,546 | 7,740 |
| 1,200 | none | 2,349; 2,500 | **5,237** (3,478 + 1,758) | 2 of 48,654 | 7,892 |

So the mean is under half of the budget and nearly flat in the size, but **the busiest node goes over in a rare minute**, by up
to 15%. Where laptops keep, the wire also carries the censuses and offers that arrange repairs, which we do not count as
maintenance. Counted so, the busiest minute is nearly 8,000. Stores here are small; full ones are in [the benchmarks](../runs/benchmarks.md#full-stores).

Two changes got it this far. Clerks no longer tell a roster's own seats that it is settled. And a large roster is renewed
within 45 s of the last only for twice the usual cause: without that, 14 minutes were over in place of 3, and storage's mean was 698 B/s, not 597.
From 10 s after 120 nodes boot together, the busiest minute is 1,874 B/s with labs and 2,581 without.

## A crowd

10,000 nodes, a tenth always on, under churn; first reads of 2 MB. The transport is a model that is kinder than any real one,
so compare the rows and not the milliseconds.

| Gets | Within 2 s | p50 | p99 |
|---|---|---|---|
| Cold blobs, 200 a second | 100% of 6,072 | 247 ms | 346 ms |
| One blob, 515 a second for 9.7 s, holders alone | 8.3% of 4,976 | 11,753 ms | 15,181 ms |
| The same, with readers as sources | 99.92% of 4,950 | 348 ms | 1,009 ms |

A cold get took 4.67 hops, the one to the holder included; at 1,000 nodes it took 2.31. There a node's own view and its
recent lookups often spare the lookup, a gain that fades with size.
