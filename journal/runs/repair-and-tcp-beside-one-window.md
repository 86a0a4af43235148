# Repair's shares and TCP's, with the shared window

Measured at 07c141c6, once each, on real processes and a busy machine. [The decision](../decisions/one-window.md) has the earlier runs, and [a bug](../bugs/a-pace-that-spiralled-down.md) the two that failed.

| Run | Result |
|---|---|
| Eight labs of 2 MB/s, full of gets or of puts, and two die | All third copies after 30 s under the operator's limits, and 40 s under the kernel's shaper. 19 of 155 gets had a 503 on the shaped uplinks |
| 16 blobs of 64 MiB on two survivors of 2 MB/s | Three copies after 361 s, for 20 blobs' worth sent. The floor is 270 s |
| The first third of the audit's `lossy` afternoon, with half its blobs | All 5,734 gets in time. First reads 130 / 699 ms (p50 / p99) |
| Cubic against 64 MB from three sources, in Mbit/s, at 40 ms | 53 : 43 with a buffer of 50 ms, 68 : 28 with 200, and 4.8 : 42.0 with 5 |
| 64 MiB through three shelves in a row, the first of which changes its source halfway (one process) | Whole, from files of the spool |
