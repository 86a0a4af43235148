# Gets beside repair on a shared uplink

**The problem.** When 1,000 real nodes with 2 MB blobs were split, each side copied every blob, and only 88% of the gets in reach were in time.
Each of twenty labs held a twentieth of the link between two campuses, and gave a get a fifth of that.

`split_test.go` in package pull is that case: twenty labs behind 200 Mbit/s, endless last copies, and gets of 1 to 3 MB. Figures are simulated unless they say otherwise.

| Each adds to the last | In time, with gets at half of the link, for 20 or 30 s |
|---|---|
| As it was | 0% |
| Clients save up bytes; a node that only copies gives way to a queue; a get opens its window | 29 to 42% |
| A head start in seconds, in place of bytes | 55 to 65% |
| The window bears some loss, and shuts again after the get | 45 to 89%, by the settings |
| A source lowers its pace for repair's sake only if its own clients overload it | 99% |

The real split then had 93.5%: it began well, and decayed after half a minute. **Our runs had been too short.**

| Each adds to the last | In time, with gets at 55%, for 80 or 90 s: buffers of 50; 200 ms |
|---|---|
| As above | 38%; 33% |
| Clients stay ahead while the node's own link has room, and each get renews the patience | 42%; 26% |
| **Copies may not fill the window that was opened for a get** | 94%; 97% |
| A source waits for more clients before it lowers its pace | 99%; 100% |

Weights could not do it, since a fair queue hands copies whatever a get's sources leave unused, and that comes out of other labs' gets. Copies keep about 0.4 of the link.
**Measured** at cd228e9c, the real split had 99.7% in time. Where each source has a fixed tenth of the link, the simulation gives 76 to 83%, and 91% with no repair at all.

## What repair pays

- **Under endless gets it is slower.** In an independent check, 24 readers fill eight labs' uplinks of 2 MB/s, and two labs die. Third copies took 40 s before, twice, and 80 to 90 s after, three times, where 90 are allowed (measured).
  No single rule was the cause. Remembering an overload through pauses made it 60, 60 and 90. With half of the window for copies once clients have swamped a node for 8 s, it is 60, 60, 70 and 80.
  Those two changes leave the simulated split as it was. The real one was not run again.
  At 809b71e0 third copies took 50 s on links that the kernel shaped (once), and 20 and 30 s on links held by `--upload-limit`.
- **Beside one endless TCP download,** last copies have 0.09 to 0.39 of a link over 80 s. With patience that never ends they had 0.01 to 0.13. A node cannot tell that download from other labs' gets, except by how long its queue stands.

Lower weights for repair everywhere would have been simpler. But on a node's own link nobody else's get is hurt, and the old shares still hold there.
