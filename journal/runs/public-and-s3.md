# The public port and S3, measured

One run, on loopback. Four real nodes, nginx and the clients shared two cores of a machine that was busy with other work. All reads went through one node's public port.

## 200 visitors

They came from 200 addresses through nginx with TLS. Each played 20 seconds of one 90 MB file from a place of its own, at 2 Mbit/s: a range of 500 KB every two seconds, open-loop.
All 2,000 ranges were right. From when one was due to its last byte: median 13 ms, p99 51 ms, worst 222 ms. Among four nodes each keeps a copy, so this measures the port and not the network.

## S3 listings

The files were empty. Single requests are in ms, as median / worst of nine, each on a new connection.

| | 10 files | 100,000 in one folder | 100,000 in 1,000 folders |
|---|---|---|---|
| The very first page (once) | 8 | 162 | 29 |
| The first page again | 2.7 / 3.8 | 6.7 / 14.4 | 10.9 / 20.4 |
| A page of 1,000 near the end | | 9.4 / 14.6 | 12.0 / 13.9 |
| Ten keys near the end | 2.4 / 4.5 | 8.2 / 12.2 | 3.8 / 6.2 |
| A get | 4.2 / 8.2 | 7.8 / 16.5 | 5.4 / 7.6 |
| All keys, by `rclone lsf -R --fast-list` | 0.08 s | 3.3 s | 3.7 s |
| All keys, by boto3 1.26 | 0.02 s | 7.9 s | 8.5 s |

The first page of a large folder reads and parses its whole manifest, which the node then remembers.
The 8.2 ms for ten keys looked like a cost that grows with the folder. `BenchmarkTheLastTenKeys` shows that the seeking is not it: 16 µs among 10 files, and 22 µs among 100,000.
