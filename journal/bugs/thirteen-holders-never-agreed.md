# Thirteen holders never agreed on what they share

**Found by** an independent test of the core, on real processes.

**How it showed.** Laptops that were awake in turns left each blob on 22 of them. In the calm that followed, the busiest spent 6,700 to 9,200 B/s, and journals grew without end (measured).

**Cause.** A holder listed eleven others at most, and dropped one to take in the next. The dropped one still listed it, so their digests differed, and the comparison pushed out another.

**Fix.** A list now has room for 255, and a request for a copy names the twelve that count most.

**Cost.** Eight bytes for each further holder. A blob with over 256 holders would still show the bug, and older programs cannot read a list of over eleven.

**Test.** `TestOverTwelveHoldersAgreeOnWhatTheyShare`.

**The journals still grew.** With that fix and 300 blobs, messages were down to 1,500 B/s, but journals changed by up to 1,600 B/s for as long as the case looks (measured).
Holders that were awake in turns meet each other only afterwards, a pair at a time, and each meeting logged the blob's whole list again. Now a list of over four logs only the holder that it gains, in 43 bytes where it took 210.
The meetings go on for longer than the case looks. It then held, in one run with 600 blobs, though the minute before its last was still over its limit. The test is `TestAHolderAddsLittleToTheLogHoweverManyThereAre`.
