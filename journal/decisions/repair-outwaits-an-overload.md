# Repair outwaits an overload

**Problem.** In an endless overload half of repair's copies were needless, the last blobs of two seeds had stalled, and stranded blobs were said to get less than their tenth.
All figures are simulated: 25 nodes on hosts that get nine times their gets.

## What the trace showed

We noted, for each copy that a holder asked for, what it believed and what was true. On six seeds 2,483 blobs needed a third copy.

| | Before | Now |
|---|---|---|
| Copies asked for | 6,056 | 3,639 |
| … whose call was given up | 3,025 | 343 |
| … for a blob that had three copies, of which one was unknown after such a call | about 2,200 | about 250 |
| … of which one was on a holder that was taken for dead | about 1,500 | about 100 |
| Seconds until all were mended, summed over the seeds | 2,210 | 1,510 |

The hosts were one to three seconds behind, each way. A call lasted 3.6 s, and a datagram that had waited two seconds was dropped. So a keeper made its copy, the holder never heard of it, doubted that keeper, and made another.
Heartbeats were lost in the same way.

**Stranded blobs did have their tenth.** We had blamed their pacing, wrongly: the copies that they needed had 11 to 21% of their labs' processors, on sixteen seeds. A tenth is just slow.
A first test of that divided by all hosts, also those with no lab, and so seemed to show a shortfall.

## The change

While processors are far behind, a call of repair, of its news, or a heartbeat waits four times 2.5 s, and their datagrams are read for ten seconds. All other messages are still dropped after two, since the orders rely on that after a sleep.

| Step, each on top of the last | Copies whose call was given up | Seconds |
|---|---|---|
| Before | 3,025 | 2,210 |
| Copies and their news wait longer | 2,006 | 1,870 |
| Heartbeats too | 1,323 | 1,910 |
| Or, in place of the next, hellos are read for 2 s | 1,630 | 2,000 |
| All datagrams are read for 10 s | 135 | 1,540 |
| **Only those calls' are** | 343 | 1,510 |

On sixteen seeds the repair takes 74 minutes in all, where it took 107, and needs 1.3 copies for each blob, where it needed 2.0. No minute is without a gain, there or on sixteen more seeds. With the deaths aimed at whole campuses, the copies that stranded blobs needed now have 14 to 22%.

**The price.** In such an overload a death is noticed some seconds later.

## What is left

- The third of a copy that is still wasted is mostly a second holder that stands in after 20 s, and meets the first on the same blob.
- A tenth is slow. Where 3,980 blobs had one copy left on hosts of a twentieth of a core, 160 still had after twelve minutes. That is the rule's price for campuses that are destroyed and not written off.
- **Stranded copies are not paced by their number.** Among 6,000 real nodes a split has each lab make 11.5 tiny copies a second for 20 s, at about 25 datagrams each. To stay within twice the calm's datagrams it could make two a second, and would need two minutes where one is promised (reckoned).
  Batches cannot help there, since a lab's 230 copies go to some 24 keepers.
