# 700,000 small blobs took a node past 300 MB

Three lab machines took 700,000 blobs of 64 bytes, and restarted. The manual promises under 300 MB. The tables themselves need about 235 bytes a copy (reckoned from a heap profile), and three passing things doubled that:

| What | Reckoned | Now |
|---|---|---|
| At a start, the inventory kept the log's word in two maps beside its table. | 110 MB | It marks the table's own entries. |
| A rewrite of the log held a record, and a slice's header, for each copy. Every start began one. | 110 MB | A page of copies is one record. A start rewrites only a log that has doubled. |
| The audit cloned the store's index. | 40 MB | It keeps eight bytes for each name. |

While every start still began a rewrite, the peak was 232 MiB while filling and 295 after the restart. At 884a2708 it was 237 and 247 (measured, one run each).
A rewrite still holds its snapshot in memory, at about 110 bytes a copy. Streaming it to the disk was not built.

The tests are `TestAPageRestoresEveryCopysHolders` and `TestAStartDoesNotRewriteALargeLogThatHasJustBeenRewritten`. No test in this repository measures the peak.
