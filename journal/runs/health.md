# Health, lost blobs and ok-to-stop, against the disks

The designs are [health](../decisions/health.md) and [ok-to-stop](../decisions/ok-to-stop.md).

## Simulated: `driftwood-sim trial health`

1% of datagrams are lost. The times are until the counts of blobs, keepers and machines that are down all equal the truth. The bytes are with a page open on every machine.

| Nodes, keepers, blobs | A campus off | Holders off | Holders wiped | B/s, median and busiest |
|---|---|---|---|---|
| 70, 35, 50 (three seeds) | 16 to 25 s | 17 to 19 s | 13 to 15 s | 570 to 617; 2,959 |
| 120, 120, 200,000 | 26 s | 26 s | 23 s | 639; 5,778 |

The larger run passed the limit on upkeep in its cold start (10,012 B/s), in and just after the restart that stocks it (6,422), and while the wiped machines were refilled (8,389). In the minute in which all asked, the most was 2,725.
