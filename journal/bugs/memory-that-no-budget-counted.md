# Memory that no budget counted

**How it showed.** Under the race detector on a busy machine, `TestMemoryStaysBoundedUnderManyOfTheLargestTransfers` found 30 to 86 MiB, against its limit of 64.

**The cause.** We first blamed uploads of unknown size, which kept 8 MiB each before they went to a file. But a heap profile had half of the peak in blocks that had been given back.
A `sync.Pool` drops a quarter of what it is given under the race detector, and keeps a stock for each processor in any build. What is allocated during a collection counts as live. So the peak grew with the rate of bytes, and with the collector's wait for a core.

**The fix.** Package `pool` drops nothing that was used in the last five seconds. A process thus has no more buffers of a kind than it lately used at once, and the limits on their use bound its memory.
Two of those limits are lower: an upload of unknown size keeps 3 MiB, and a fetch stops asking while 4 MB wait for its disk, where it went on to 12.
The spool, the pieces in flight and the lanes still have a limit each. One count for all would have tied the pure reader to the spool.

**The test** is unchanged. Five at once on four cores measured 35 to 41 MiB before, and 20 to 30 after. Neither series reached 64, so the failure itself was not reproduced.
