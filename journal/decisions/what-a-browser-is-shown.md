# People get views, and programs get bytes

**Problem.** Browsers were shown raw Markdown, JSON for a refusal, and pages whose scripts did nothing with no word why. A folder could not be downloaded.

**Who is a person.** `Accept: text/html` will not do: Java's client sends it, and would get other bytes than the file's. We go by `Sec-Fetch-Dest`, or over plain HTTP by `Upgrade-Insecure-Requests`.

**Markdown** is made by goldmark, sifted by bluemonday, and shown in a frame that runs nothing. In the page's own document, one slip of the sifter would have had the API.
We had assumed that a limit on size bounds the work. Measured:

| Text | Cost with no bound |
|---|---|
| 1 MiB of ordinary notes | 0.15 s |
| A table of 33 KB whose rows are short | 4.4 s, and 42 MB of HTML |
| 64 KiB of `>` | 1.5 s, and thirteen times what a quarter of it takes |
| 1 MiB of links' definitions | 24 s |

Any publisher could so have stopped a public node. A child process can be killed, but has no portable limit on memory. So the library's reader, state and writer are wrapped, and panic past a bound, and the text is then sent plain.

**A zip** is stored, not deflated, and streamed while the next 64 files are got. It has no length, so a failure breaks the connection.

| Measured: 8 cores, six keepers, disks in memory, a reader with an empty cache | 10 files | 100,000 (869 MB) |
|---|---|---|
| Markdown of 21 KB, first and second time | 16, 13 ms | 16, 9 ms |
| A page with its notice; at its own origin | 7, 3 ms | 6, 3 ms |
| Captions; a refusal | 4, 4 ms | 4, 3 ms |
| The zip: first byte, whole | 7, 8 ms | 34 ms, 12.3 s. The node's peak was 129 MB |
| `fetch` | 0.04 s | 17.7 s |
| `publish --dry-run` with its warnings; `publish`; again (an earlier run) | 0.02, 0.11, 0.05 s | 0.45, 53, 11 s |

Both zips and both copies were compared with their folders. The first try at the large zip, on an earlier build, took 14.5 s.
