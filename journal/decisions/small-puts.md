# Small puts

Thirty-two clients got 650 puts of 1 KiB a second on eight cores, and the target was 1,500. A put is four files, each written, synced, renamed and synced again, and a record synced at six to nine voters.
One such file takes 0.37 CPU-ms by itself, so the floor is about 1.7 ms a put, and 1,500 a second allows 5.3. It took 8.4. All figures are measured, on a busy machine, with six keepers.

| Step, each on top of the last | Puts a second, by run | CPU-ms, laptop + keepers | |
|---|---|---|---|
| At the start | 547 | 1.2 + 7.1 | |
| [No cap on a caller's rate](small-gets.md) | 711, 849 | 1.1 + 5.9 to 7.9 | p99 from 238 to 90 ms |
| [Fewer wake-ups](wake-ups.md) | 935, 897 | 1.0 + 5.3 to 5.6 | |
| The baseline of the next three | 783, 961 | 0.9 + 5.8 to 7.5 | |
| A body of up to 1 KiB in the request | 1,408, 1,009 | 0.65 + 4.1 to 5.9 | 22 datagrams for 38 |
| Copies that arrive together share a sync of the directory | 1,000, 1,051 | 0.7 + 5.5 to 5.8 | Within the noise. Those syncs were 8% of the profile |
| The journal is synced without a further goroutine | 915, 885 | 0.8 + 6.3 | Within the noise, and no gain that could be shown |
| All that, later in the day | 1,419, 1,141, 1,274 | 0.65 + 3.6 to 4.7 | |
| Changes of a directory take turns in the process, so that none spins in the kernel | 1,171, 979, 1,194 | 0.7 + 4.5 to 5.0 | Worse in each of three turns. It is in 622bf8d2, and was taken out |

The first run of a series was often the best. The test machines' ext4 has no journal, and then passes over recently deleted inodes one by one for each new file. Each run ends by deleting 20,000.
In one profile making the file was 40% of the keepers' time, and in another 11%.

In the second, of puts of 8 KiB, syncs were 22%, renames 5%, the protocols 14%, the transfer 8%, and Go's scheduler and monitor thread 16%.

Only 24 puts at a time have their bodies in requests, which no congestion control holds back. An uplink of 4 Mbit/s sends that much before a request is repeated.

## Not built

- **A log for small bodies,** synced in groups, with the files written unsynced. It would save about 30% (reckoned). But a takedown would have to erase the log too, a start would have to replay it,
  and a disk that is read after a power cut would not have its copies as files.
- **Packing small bodies into large files,** as SeaweedFS does. It is the real answer to this row. It ends one file for each copy, on which operators' tools and recovery rest, and the catalogue's blobs average 2 MB.
