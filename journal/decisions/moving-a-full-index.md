# Moving a full index

A lab machine has 800,000 key records. At 1% loss a new keeper needed hours for them, and so did one that had missed a night's 4,000.
They now take 14 to 19 s, and 4 s. Every figure is simulated unless it says otherwise.

    driftwood-sim trial full-index --nodes 24 --always-on 100 --blobs 800000    # 6 GB, two minutes

| | Missed 4,000 | Worst minute of upkeep, B/s | A replacement | Worst minute of upkeep, B/s |
|---|---|---|---|---|
| Before, seed 1 | 447 in five minutes | 21,224 | 254,245 in five minutes | 17,956 |
| After, seeds 1 to 3 | all in 4, 4 and 4 s | 4,760; 4,305; 4,350 | all in 16, 17 and 19 s | 3,832; 3,255; 3,586 |
| The same, 40 keepers among 200 nodes | 3,910 in 3 s | 4,336 | 678,664 in 18 s | 4,082 |
| Seed 1, once no locations are sought of a source that is behind (see *Wrong guesses*) | all in 4 s | 3,758 | all in 14 s | 3,691 |

**On real processes** a replacement had its 800,135 records **7.0 s** after its start, in 156 MB (measured, one run). That was among 24 keepers on 8 cores, each with 130,000 copies of 100 bytes, on one loopback that lost 1% of its datagrams and added no delay.
None of 17,640 gets, 166 puts and 192 absent keys failed meanwhile, and the worst minute of upkeep was 3,581 B/s by the nodes' own meters. In a network namespace with that loss:

    go test -run - -bench Replacement -benchtime 1x -v ./internal/node -keepers 24 -campuses 8 -blobs 780000 -size 100 -records 800000

## The causes

1. One lost datagram had all ten of a page sent again. A record costs 38 bytes on the wire, and 40 count as repair. At 1% loss one page in ten went twice, which is 42.
2. Each page had to pay for itself, so one loss put the pull on the budget for searches, 600 B/s.
3. A pull had one page under way, and stood still for 200 ms at each loss.
4. A scattered key cost 400 bytes of splits and fingerprints to find: 45 minutes of that budget for 4,000 (reckoned).
5. Each of a returning keeper's 23 fellows searched it too, and found only what it lacked.

## The roofline (reckoned)

800,000 keys of 32 bytes are 25.6 MB. The hand-over puts 30.7 MB on the wire, with locations, headers and all other upkeep.
That is 2.5 s at 100 Mbit/s. Twenty pages under way over a round trip of 50 ms allow 8 s. The rest is the node's start, and losses, each of which halves the window.
We stopped there: pages are replies of `rpc`, with no congestion control but that window, and more would fill the queues that gets wait in.
To go faster they would have to travel as bodies do.

To name 4,000 among 800,000 takes 9 bits each. A sketch takes 10 bytes, and the record itself 40.

## What each change gains

Each row leaves one change out, between two keepers with 50,000 records, 20 ms apart (`antientropy/large_test.go`).
The same at full size was begun, and stopped for lack of memory.

| Change | Without it | With it |
|---|---|---|
| A caller names the parts of a reply that it lacks | 40.4 bytes a record, and 9,500 to 52,000 bytes of upkeep | under 40, and under 6,000 |
| Up to 16 more pages under way | 8.4 s | under 3.9 s |
| A sketch finds scattered keys: the asker lacks them | 413 bytes of upkeep a key | 10 |
| The source does | 408 | 20 |
| Each lacks as many | 652 | 115 |
| A source that is far behind is left to catch up first | 37,287 bytes for each fellow | under 1,000 |
| Fingerprints go only as far as the page will reach | 25,538 bytes of upkeep, if relays have brought 6,000 records | under 6,000 |
| A version from 6 on takes one byte in a page, and not four | 50,753 bytes of upkeep for an old index | under 6,000 |
| What pages leave of their quarter pays for later repeats | no test fails at this size | not measured by itself |
| A pull that flows keeps its span for 32 s, and not 4 | | not measured by itself |

Keys still come before history. A sketch only guesses. An extent is settled when the digest of the source's other keys there equals that of keys which the asker had.
A sketch's own bytes always count as maintenance, on both sides.

## Options that lost

- **Count a repeated page as repair.** A throwaway took four minutes so, but repeats must fit in the quarter, and 45 KB/s did not.
- **Ask for the latest records first.** The same throwaway still lacked 3.2% after 13 minutes. The order of arrival is also lost at each restart. A sketch needs no memory.
- **A rateless sketch** (not built). It needs no estimate of the difference, but its symbols must all come from one state of an index that puts keep changing.
  Counts give the estimate for nothing where one side is behind, which is the usual case.
- **BCH sketches** (not built). They take 4 bytes a key and not 10, for arithmetic in a finite field and quadratic decoding.

## Wrong guesses

- We expected sketches to be most of a returning keeper's upkeep. A trace showed that its fellows' searches for *locations* cost as much, on spans where it lacked too few keys to be waited for.
  No such search now follows a pull from a large index that is behind.
- Fingerprints for twice a page's width still left 7,017 bytes of upkeep. A quarter more than the width is enough.

## Limits

- A returning keeper's first minute is close to 5,000 B/s. Many that return at once were not tried, nor puts during a move.
- Ten nights' records would take about ten minutes of the budget (reckoned). Fellows wait for two, and then search at the returning keeper's cost.
- Locations that differ are still found by splits, at 150 B/s.
- Spans of up to 512 records are searched as before, so most storms send no sketch.

## Checks

Storms 1 to 200 broke no promise. Nor did 1,001 to 1,040, in a build that sketches from 3 records on, and yields from 4 keys behind.
They and the runs at full size came before the last change, to the reach of fingerprints.
The trial's cold start, before any record, has the bound that other trials' have: it took 5,148 B/s among 70 nodes, and 6,439 among 200.
