# A laptop that went on battery uploaded its store

**Found by** an independent test of the core, on real processes.

**How it showed.** Within 20 s of being unplugged, a laptop had sent 30.4 of its 30.5 MB, though three labs had each blob (measured).

**Cause.** A holder that is leaving has its copies replaced, and for a blob under 1 MiB it named itself as the source.

**Fix.** A node that rests does not. The new holder then asks all holders, and turns to the laptop only if no other can help. The simulator's resting nodes now say that they are busy, as real ones do.

**Cost.** One more round trip for each such copy. Not measured.

**Test.** `TestALaptopThatRestsLeavesItsBlobsToTheOtherHolders`.
