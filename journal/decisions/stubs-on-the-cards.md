# A card has stubs of its keys

A newcomer's first search among 100,000 courses took 1.8 s on 24 nodes, and a reckoned 2.2 s at size, against a limit of 2 s. [The catalogue](catalogue.md) was 17 MB, and each megabyte is 85 ms of a 100 Mbit/s link.

| Option | Gain | Verdict |
|---|---|---|
| An index first, and then the cards that match | 0.15 s more than the stubs give (reckoned) | Each volume's vocabulary and a further round trip eat most of it, and a fold would write a thousand blobs. |
| Titles first, and answer from those | Over a second, but not for a word of a description (reckoned) | The worst case stays. |
| Brotli 10 or 11 for zstd | 9 to 11% of the texts, for 1.4 to 2.9 s of processor a volume in place of 0.2 (measured) | Too dear for a lecturer's laptop. |
| A column for each field | 3% of the texts (measured) | Too little. |
| **A line for each text, in place of its length** | 5% of the texts (measured) | Chosen. |
| **10 bytes of the two keys, in place of 42** | 3.2 MB of the base's 15 | Chosen. |
| **List the two upper labels of signposts in halves** | A round trip, when they fill over a page | Kept, though the median below shows no gain. |

The keys were there only so that a search could leave out what is taken down, and a stub does that. A node that is still fetching takedowns can ask others only about whole keys, so it resolves its results' names.
The price is that a result has no `key`, and that `authority lost` cannot name the files of a course whose editions cannot be listed.

Measured with `BenchmarkOnRealNodes`, as in the first entry, with seven newcomers a run. Doubled round trips stand in for size, where a listing takes twice as long (226 ms, simulated). On the old code they gave the figure that had been reckoned.

| First search in ms, median and worst | 10 to 60 ms | 20 to 120 ms |
|---|---|---|
| b00934b3 | 1,769, 1,833 | **2,062, 2,229** |
| Stubs and lines (fccc87ed) | 1,432, 1,494 | 1,735, 1,789 |
| With 51 signposts where there were 3 (e20bcdd1) | | 1,736, **2,206** |
| Listed in halves (9b354da3) | 1,431, 1,443 | 1,730, 1,789 |
| fb4abc57 | 1,390, 1,765 | 1,740, 1,952 |

The slow outliers were not traced.
