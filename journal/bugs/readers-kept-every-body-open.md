# Three readers kept all of a holder's bodies open

**How it showed.** Three readers each pulled one datagram of 128 blobs at every holder, again and again. All other gets were answered with 503, and nothing was repaired. Found by an independent check with hostile members.

**Cause.** An upload keeps its body open for as long as it is pulled. Uploads were shared out only from 512 on, but the spool has 256 files, and gave them to whoever came first.

**Fix.** While over 224 files are taken, the reader that has most uploads loses one every 2 ms, and may open none for a second. A reader with four or fewer loses none.
Under the same attack all 30 gets were served, and two crashes were repaired in 8 s (measured once).

**Cost.** An honest reader with many uploads at a holder whose spool is nearly full must ask again. Some sixty readers together can still take every file, with four each. No format or message changes.

**Test.** `TestAFewReadersCannotKeepAllOfASourcesBodiesOpen` in `internal/transport/pull` fails without the fix.

## The fix cut off honest readers

**How it showed.** It also cut off readers that pull at full speed, with equal shares, while nobody waited for a file. Of 250 transfers from one holder to five readers, 28 were cut off, and none without the trim (simulated, in the transport alone).
Found by an independent check of the fix.

**Cause.** A count of 225 open bodies was taken for an attack, though 31 files were free.

**Fix.** From 224 on, only bodies that are hardly pulled are taken. The reader that has most loses its own only once 252 files are taken, and then as before, for two seconds.

**Cost.** Hostile readers that pull busily can hold 251 files and not 224, so a sudden crowd may find none for some milliseconds. Three of them left none free at 2 moments of 100, and at none before (simulated).
Honest readers that together want 252 bodies or more still lose about 30, as a few would anyway. No format or message changes.

**Tests.** `TestHonestReadersAreNotTrimmedWhileNobodyWaits` fails without the fix, and `TestBusyReadersCannotKeepAllOfASourcesBodiesOpen` if only idle bodies are taken.
