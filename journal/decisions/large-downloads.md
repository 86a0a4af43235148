# A large file is hashed as it arrives, and crosses the network once

**Problem.** An independent check timed 2 GiB at 8.7 s by `fetch`, 9.1 by `/files` and 19.6 by `/lfs`, beside libtorrent's 4.3. The file's one SHA-256 cannot be shared out, so the floor is 1.4 s.
Most of the gap was the transport's: until that was mended, only the single crossing below showed any gain. All figures are measured, on 8 cores with six keepers.

| Change | By itself |
|---|---|
| `/lfs` streams an object whose hints agree, and holds its last part for the sum | 512 MiB, old transport: 5.0 to 2.4 s |
| The sum is taken by each part's own goroutine, and by `fetch` as parts land | Old transport: `fetch` 2.39 to 2.23 s; `/files` 2.3 to 3.3 s, as it overflowed the socket sooner |
| `fetch` starts each part's writeback at once | 512 MiB: 1.19 to 1.27 s without, 0.92 to 1.10 with |
| Twice the window above 200 MB/s | `/files` 0.61 to 0.67 s without, 0.53 to 0.60 with; `fetch` 0.82 to 0.96. Four times gains no more |
| `fetch` makes one write at a time | 1 GiB: 2.1 to 2.6 s either way, but 2.3 to 3.2 s in the kernel for 3.3 to 6.1 |
| and frees the pages 64 MiB behind | 1.7 to 2.1 s |

| In turn with libtorrent 2.0.8 | `fetch` | `/files` | `/lfs` | libtorrent, synced (unsynced) |
|---|---|---|---|---|
| 2 GiB on an idle machine, before the last three changes, six runs | 3.7 to 8.2 s, median 4.0 | 3.4 to 4.2 | 3.0 to 3.5 | 3.1 to 4.7 (2.6 to 3.5) |
| 1 GiB on a busy one, with the wider window, three runs | 2.4 to 3.0 | 1.18 to 1.34 | 1.25 to 1.35 | 1.67 to 1.86 (1.34 to 1.38) |
| The same with all changes | 1.67 to 2.07 | | | 1.53 to 1.65 (1.07 to 1.32) |

Bytes sent were x1.00 in each run of the first row.

**A miss: `fetch` is not ahead of libtorrent,** which is timed from its first byte. Ours crosses a second socket, is hashed three times (the node's check of each part, the command's, and the sum),
and is written twice, since the node caches it. With no cache 512 MiB took 1.05 s for 1.4. But readers pass parts on from their caches, so we kept that.
Direct I/O writes 512 MiB in 0.5 s where the page cache takes 1.4, yet with no write at all `fetch` still took 0.85 s. It would also need the parts in order, so one late part would stall the rest. Not built.

## Git LFS

A hint is only a publisher's word, so the batch hashes an object before it offers it: `git lfs prune` deletes what is offered.

| Option | Against |
|---|---|
| Offer it unproved, and let git-lfs check the sum | One false hint makes a prune delete the only copy. |
| Let the cache grow for the pull | `--cache-size` would no longer bound it. |
| **Hold the proved bytes in a file with no name until their download** | It needs room on the disk. Without that the object crosses twice, as before. |

Each held part is hashed again on its way out. git-lfs pulled 314.6 MB through a cache of 64 MiB, and its node received 319.0.

A plain `GET` is streamed only if no blob has that key, the listing of hints is complete, and they all name one file. So a lie beside the truth still yields no byte.
A lie alone yields wrong bytes once, in an answer that ends short, and then 404.
