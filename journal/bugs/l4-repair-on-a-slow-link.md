# L4: repair over a slow link timed out all at once

**How it showed.** Found by an independent review of 7103b56. The last holder of 24 blobs could send 150 KB a second, which is 84 s for all.
It sent 62 blobs' worth in about 240 s, and its death then lost some.

**Cause.** A holder began 32 MiB of copies whatever its link, so they shared it and all were late. Each had a fixed deadline, by its own size.
On a slow cable the transport also lost most of each first window, and asked again every 80 ms for chunks that were only waiting.

**Fix.** A holder has as much under way as it has lately had stored in two seconds, and at least four blobs (`repair/pace.go`).
Copies that take over 20 s may be held up by their keepers, so they do not count, and a keeper that owes a reply is passed over.
A repair has no deadline. The transport gives it up after 10 s without a chunk, or 30 s behind a pace of 600 bytes a second. It starts with the least window, and asks again after 200 ms.

**Measured,** on real processes: on three seeds, every blob had three copies 113 to 120 s after the two deaths, and the nodes sent exactly the bytes that they delivered.

**Cost.** On a fast link repair takes seven rounds of replies to reach its full pace, and each body some round trips more. A source that dies in a repair's transfer is missed after 10 s, and not after one.
A source that drips could hold a copy for as long as it kept that pace ([mended since](a-copy-that-drips.md)). No format or message changes.

**The slowest cables.** The least windows of four repairs are sixteen datagrams, and a buffer of 300 ms at 20 KB/s holds five. Repairs there cost 1.8 times their bytes or more, and some starved.
A least window of one chunk wasted less, but starved a transfer or slowed distant ones. So a repair that meets loss in a long queue now pauses between its asks, for two round trips at most.
Simulated, four cost 1.07 to 1.14 times their bytes at 20 KB/s and 1.09 at 40. Eight at 20 KB/s, which is twice what a holder begins there, cost 1.32 where they cost 2.14.
The price is that a repair yields further behind somebody else's full buffer. On paths of 60 and 150 ms with up to 10% of random loss it is as fast as before. The test is `TestRepairsOnTheSlowestCableWasteLittle`.

**Tests.** `TestTheLastHolderOnASlowLinkSavesBlobsAsFastAsItsLinkAllows` fails on 10 seeds of 10 without the fix. `TestRepairsThatShareASlowLinkAllEndAndWasteLittle` holds the bytes to 1.25 times,
where they were up to 3.4. Also `TestARepairIsGivenUpOnlyWhenItsTransferStalls`. The fix's own risks: `TestAFastLinkIsSoonFullEvenBehindCopiesThatNeverEnd`, `TestARepairGivesUpOnASourceThatFallsSilentOrDrips`.
