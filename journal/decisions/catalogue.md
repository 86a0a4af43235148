# A catalogue made of blobs and notes

Nothing listed courses, and "Tides-101" got an error in the parser's words. Wanted: 100,000 courses, typos forgiven, no server, next to no upkeep,
200 ms at a node that has the catalogue, 2 s at a newcomer, and a new course within a minute. [The manual](../../docs/design/courses.md) has the result.

The texts for all figures are real one-line summaries of software packages, three to a description, so that every course has about 200 characters and 33 distinct words.
About 17,000 publishers own them unevenly. That makes 30.7 MB, or 15.0 MB compressed, of which 4.8 MB are keys and dates.

## Where it lives

Only the last was built. The others are reckoned from its measured sizes and round trips.

| Design | Upkeep | A newcomer's search | Why not |
|---|---|---|---|
| Gossip it to every node | 15 MB for each arrival, every 25 minutes: 20,000 B/s a node, sent and received | Must fetch it all too | Four times the whole budget. |
| Some keepers hold it, and answer queries | 15 MB for each one that is replaced, and 40 B/s of news | One round trip, 0.2 s | The fastest for newcomers, and the best at ten million courses. But it needs a new protocol with its own repair, takes 65 MB of a keeper's 300, shows them every query, and at 13 ms a query is 40% of a core at 33 a second, before typing ahead. |
| A label of notes for each word | 3.3 million notes with 540 bytes of proof on 24 keepers: 43 GB to keep in step | A listing has 32 keys. The rarer of two title words is on 478 courses at the median, and 12,335 at the 90th centile: 15 and 385 pages | No ranking, and typos multiply it by eight. |
| One label with a note for each course | All on 24 keepers | 3,125 pages and 100,000 gets | |
| **A log of drawers, which publishers fold into checkpoints** | None | 17 MB and three round trips | Chosen. It adds no message, so it inherits repair, caching on a campus, and takedowns. |

## Smaller choices

- **The unit is a publisher's drawer, and not a course.** A listing can skip an author, so a flood costs one page. The quota is a bound on one note, and the drawer is also the list of "my courses".
- **Batches end by a count of authors, and not by time.** With labels by the minute, finding the last one after a quiet week is a search, and wrong clocks lose courses. One member cannot fill a batch.
- **Two members' word, and no signatures.** A signature and certificate for each drawer would add 3 MB, and two checks of 50 µs each 1.7 s, and still not show what was left out.
  A fold depends on the log alone, so two honest publishers make the same bytes, and the second's note need not even be read: its key shows its text.
- **A card has the edition's key,** which is a third of the bytes. Without it a takedown could be seen only by resolving each result: 40 listings for a page of 20.
- **Listed by default.** A course that nobody can find was the complaint. The price is that a name which was a secret at cf50dd8 is one no longer. An unlisted name is never posted, so a new laptop does not list it.
- **A revoked publisher's courses are hidden,** though they still open, [unless an assistant goes on](door-keys.md#a-revoked-lecturers-courses). It is the operator's only way to be rid of offensive cards.

## Figures

Measured with `BenchmarkOnRealNodes`: 24 real nodes and five newcomers on four cores, 100 Mbit/s each, 10 to 60 ms, 0.1% loss. Each answer was checked. The checkpoint was posted by the benchmark, as a year's.

| | First search, median and worst | Later ones |
|---|---|---|
| On plain loopback | 663, 720 ms | 23, 45 ms |
| On that network | 1,915, 2,048 ms | 22, 84 ms |
| With zstd's best level for full volumes (16.0 to 15.0 MB; 4 s of processor for each whole fold) | 1,816, 1,911 ms | 20, 83 ms |

The wire alone needs 1.4 s. Before it come two listings and a note, and the rest of the descent and all indexing (0.73 s of one core) go on beside it.
Among 6,000 simulated nodes a listing takes 231 ms and not 108, so there a complete first answer is reckoned at 2.1 to 2.2 s: **a miss,** unless descriptions are shorter.
The page shows what has come every 300 ms. Keys cut to eight bytes would save 0.25 s, but a node that is still fetching takedowns must ask about whole keys.
A node whose copy is over 30 s old needs one round trip for a complete answer, and about five if the log has moved on. The page shows the old copy after 100 ms.

Matching a mistyped title took 101 ms while it went author by author, and 13 ms volume by volume, in the order of memory.

Simulated (`trial searches`, 6,000 nodes, a tenth always on, 4% churn a minute, 33 searches a second on the same six labels, which are empty there):
upkeep is 952 B/s at the mean and 1,983 at the busiest, against 842 and 1,816 in the two minutes before, which had no gets either. All 23,862 listings were complete, with p99 555 ms.
That run failed the budget in its cold start, before any search. 60,000 nodes were not run: the labels' keepers had the load of so many.

Measured twice on 24 real nodes, of which one was killed and replaced every 8 s for 100 s, while all published and searched: no complete answer of 407 lacked a course that was announced 30 s before, and a newcomer found all 77 and 47.
22 and 2 more had been answered with `catalogue_pending`, since each listing waits half a second for a dead keeper. Of those, 5 and 1 were not listed at the end; whether their nodes had been killed first was not traced.
Between those runs a young tree's four labels came to be listed at once, and the newcomer's wait fell from 2.0 to 1.2 s.
A third run waited 20 s at its end. None of 278 answers lacked a course, and the newcomer found all 178, and the 5 that had been pending, through six checkpoints.
The first five nodes began as cf50dd8. Its course was found by a mistyped word as soon as the upgrade was vouched for.

## What is left

Two publishers together can forge a checkpoint, and honest ones then build on it. A write-off that loses the top label makes the next publishers fold the whole log again.
