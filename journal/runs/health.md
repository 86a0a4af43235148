# Health, lost blobs and ok-to-stop, against the disks

The designs are [health](../decisions/health.md) and [ok-to-stop](../decisions/ok-to-stop.md).

## Simulated: `driftwood-sim trial health`

1% of datagrams are lost. The times are until the counts of blobs, keepers and machines that are down all equal the truth. The bytes are with a page open on every machine.

| Nodes, keepers, blobs | A campus off | Holders off | Holders wiped | B/s, median and busiest |
|---|---|---|---|---|
| 70, 35, 50 (three seeds) | 16 to 25 s | 17 to 19 s | 13 to 15 s | 570 to 617; 2,959 |
| 120, 120, 200,000 | 26 s | 26 s | 23 s | 639; 5,778 |
| 6,000, 600, 2,000 | 32 s | 27 s | 21 s | 131; 10,724 |

The last two rows are of the first commit of `health`. At 6,000, upkeep passed its limit only in the cold start (16,771 B/s), before anybody had asked.
The run with 200,000 blobs passed the limit on upkeep in its cold start (10,012 B/s), in and just after the restart that stocks it (6,422), and while the wiped machines were refilled (8,389). In the minute in which all asked, the most was 2,725.

## Simulated: `driftwood-sim trial outages`

70 nodes, three seeds, under puts. It allowed none of 103 fatal sets, none of 15 whose last other holder had just gone, and 195 of 196 others.
Rebooting campus by campus needed no vouch, and none of 13,002 calls failed. Upkeep then reached 5,282 to 5,933 B/s, mostly for catching up on records: the known issue of power cuts.

## Measured: full keepers

`BenchmarkQuestionsToFullKeepers` has 24 keepers in one process, each with 130,000 copies and 780,000 records. One `health` cost a keeper 2 KB and 37 ms, and held it for 8 ms at most. One `ok-to-stop` took 24 ms in all.
`check` of 3,001 files in 3,064 blobs took 1.1 s on eight real nodes, and of one file 0.5 s.

## Measured: 200 real nodes

`go test ./cmd/driftwood -run LargeFleet -labs 200 -timeout 20m`: eight campuses, 1,000 blobs, four cores. A first attempt misread the stores' file names, and showed nothing.

| Run | Health equals the disks: a campus off; holders wiped | Fatal sets allowed | Allowed, of sets that leave three copies | The patch night |
|---|---|---|---|---|
| 1 | 26 s; 21 s | 0 of 256 | **320 of 393** | Nine waves, so the test ended |
| 2 | 29 s; 21 s | 0 of 235 | 410 of 410 | **Fourteen waves,** so the test ended |
| 3 | 25 s; 21 s | 0 of 240 | 397 of 398 | Eight waves after 49 s. **The fourth got "asked too often" for two minutes** |
| 4 | 25 s; 21 s | 0 of 255 | 397 of 398 | Eight waves after 20 s. Cut short for want of time |

1. After a fast growth, members of old configurations lie beyond a machine's view. It did not call them, and so counted them as gone. It now looks them up.
2. The waves were asked for some 20 s after four machines were wiped. Presumably those and one campus were still a quorum; the reason was not logged. The test now waits until each campus is one wave.
3. The command repeated its question every quarter of a second, which is faster than a machine's quota, so one of a campus's 25 always refused. It now waits 3 s.

A wave waited 70 to 90 s for the last one's votes. No call had failed by the start of the last wave that began, but **no patch night was run to its end at this size.** Six real nodes do that in the tests.
Not run at all: 6,000 keepers, and `ok-to-stop` or the list of losses at over 200 nodes.
