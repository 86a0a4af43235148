# Six full keepers on spinning disks

These are real processes on the rig of [the disk's queue](../decisions/a-disk-is-a-resource.md), on four cores of a virtual machine that other work kept busy. Every answer was checked, and none was wrong.
Rates are gets a second for each keeper. The runs are in the order in which they were made, which is not strictly in turn. Each shared its cores with other work for some of the time.

| | 51aabf68, in three short runs | 51aabf68 | New, without the reader's line | With it (ce268b51) | And the new window (a20bdeb0) |
|---|---|---|---|---|---|
| First get after a cold start, limit 15 s | **128 s** | **139 s** | 11.7 s | 12.0 s | 14.5 s |
| 3: p99 | 305 ms | 401 ms | 148 ms | 143 ms | 177 ms |
| 6: p99 | **24% missed** | 1,270 ms | 144 ms | 155 ms | 167 ms |
| 10: p99 | **All missed** | **All missed** | 155 ms | 248 ms | 166 ms |
| Offered 30: in time, at least 15 | Stopped | **0** | **4.3** | 28.7 | 28.4 |
| 10 again, ten seconds later: p99 | | **All missed** | 115 ms | 92 ms | 232 ms |
| A keeper is written off: p99 | **5.7% missed** | Still collapsed | 236 ms | 191 ms | 469 ms |
| Copies made in that minute | 360 | | 2,798 | 2,739 | 1,841 |
| The largest keeper's peak, MB | 341 calm, 512 collapsed | | **324** | 289 | 291 |
| All limits held | No | No | No | Yes | Yes |

**The cold start has little margin.** In the one log that we read, the node listened after about six seconds. The rest passes while its first syncs and reads take turns with two listings. To begin those listings later should save some seconds, and was not tried.

## Four servers

Each has four million tiny copies and 5.1 million records, of which 1.1 million have no blob, on a fast disk. The four shared four cores.

| | 51aabf68, by an independent test | Now |
|---|---|---|
| Memory | 1,560 MB | 1,150 MB |
| A new keeper has every record and its vote | Never | After 31 s |
| `ok-to-stop` | Answers in 5.8 s | Yes, in 7.6 s |

Before a holder told of its progress, `health` said that 3.6 million blobs had no copy on a running machine, though each had four. It now says nothing false, but **on full cores it covered only 6.5% of the keys,** and said so. It was not run on a sound fleet of servers, nor again on the 24 labs.
So the division of a vast arc has not been shown to help.
