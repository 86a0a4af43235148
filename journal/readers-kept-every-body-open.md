# Three readers kept all of a holder's bodies open

**How it showed.** Three readers each pulled one datagram of 128 blobs at every holder, again and again. All other gets were answered with 503, and nothing was repaired. Found by an independent check with hostile members.

**Cause.** An upload keeps its body open for as long as it is pulled. Uploads were shared out only from 512 on, but the spool has 256 files, and gave them to whoever came first.

**Fix.** While over 224 files are taken, the reader that has most uploads loses one every 2 ms, and may open none for a second. A reader with four or fewer loses none.
Under the same attack all 30 gets were served, and two crashes were repaired in 8 s (measured once).

**Cost.** An honest reader with many uploads at a holder whose spool is nearly full must ask again. Some sixty readers together can still take every file, with four each. No format or message changes.

**Test.** `TestAFewReadersCannotKeepAllOfASourcesBodiesOpen` in `internal/transport/pull` fails without the fix.

**Still open.** The fix also cuts off readers that pull at full speed, with equal shares, while nobody waits for a file. Of 250 transfers from one holder to five readers, 28 were cut off, and none without the trim (simulated, in the transport alone).
No fix has been tried. `TestHonestReadersAreNotTrimmedWhileNobodyWaits` is expected to fail.
