# Health: ask down a tree, and audit by sums

## The problem

A trial as an operator reimaged one blob's four holders among fifteen. Every gauge stayed at 0 and the page stayed green. Repair starts from holders, so a blob with none is nobody's business.
Only the keepers' records still know of it, and they are hints: they name up to four holders, of whom only two need be live.

The answer has to suit 6,000 keepers with 130,000 copies and 800,000 records each, and upkeep has no bytes to spare.

## How the figures meet

| Option | Cost (reckoned) | Verdict |
|---|---|---|
| Gossip the sums (push-sum) | A table of 40 campuses is 2 to 4 KB. Once in 10 s each way is up to 800 B/s of upkeep, for ever. It converges on averages, and "one blob is lost" must be exact | No |
| The asker calls every keeper | 6,000 handshakes, about 6 MB, for each asker | No |
| A fixed tree over arcs, with every sum kept for a while | Nothing unless somebody asks, and then the same for any number of askers | Chosen |

The tree is by prefix and not by the keepers' ids, so all askers meet the same heads and share their sums. 60,000 pages that called the root would be 3,000 calls a second, so the finished sum also comes down through heads.
A sum lives 0.4 s for each keeper in view, which makes a keeper's rate about the same in a fleet of five as in one of thousands.

## How a keeper counts

| Option | Cost | Verdict |
|---|---|---|
| Count the live holders that each record names | No messages | Wrong: a wiped machine is live, and a record lacks the fourth holder |
| Holders count, and the root subtracts from the records | No messages beyond the tree | Puts in flight and stale beliefs are a noise of thousands in 200 million. One loss would drown |
| Holders send a tag for each copy | 8 B times 130,000, or 1 MB for each audit (reckoned) | Exact, but grows with the blobs. Kept as the last step, for arcs of under 1,024 records |
| Sums that must balance, narrowed down where they do not | One call to each holder | Chosen |

The sum of the counted keys alone is not enough. If A believes that B has a copy, and B was wiped, the blob is still counted once, but with one copy too many.
So each belief adds a number that the partner's matching belief takes away. That is eight bytes, where a digest for each pair would be 52 times as many.

`lost` in the JSON is "no copy on a running machine". Nobody can tell a machine that is off from one that is gone, and a count that waited for a write-off would be the old silence again. `awaited` gives the part that may come back.

## The names

Keepers can pull records already, so the right to store might have done as the right to list losses. But `authority issue` grants it by default, and a key opens its blob. The list takes the authority's signature instead.
An index from blobs to courses would be one more table on every keeper, for a question that is asked almost never. The command reads the manifests instead, which is slow in a large catalogue and was not timed in one.

## The price

An open page asks every 3 s, so one page anywhere keeps every keeper auditing: about 600 B/s on the median machine (simulated). The contract counts that as a client's request.
A longer life for pages would cut it in proportion, but would leave the page green for minutes while puts are refused.

## Wrong guesses

- A put under way is a blob with one or two copies and no record, and the first audit counted it so. A busy fleet would never have been well. Such copies are now left out.
- Nor would a large one, while any machine that was down made a warning.
- A holder that answers a get without an offer has not always lost its copy: it may have no ticket to give. Its answer now says so, or an overload could have been reported as a loss.

[The runs](../runs/health.md) have the figures.

## Passing the sum down

With a page open on each of 6,000 simulated machines, the busiest carried 10,319 B/s and the median 132. We reckoned that the ring's first keeper was the root and the first head at every level, in both directions, and that one after a long gap had sixty laptops.
The sum now comes down a level at a time, through keepers a third of the way into each branch, and sixteen keepers share the last step. Together those give 4,614 and 81 B/s on the same seed; they were not measured apart. A call takes 1.7 s where it took 1.4.
