# Thirteen holders never agreed on what they share

**Found by** an independent test of the core, on real processes.

**How it showed.** Laptops that were awake in turns left each blob on 22 of them. In the calm that followed, the busiest spent 6,700 to 9,200 B/s, and journals grew without end (measured).

**Cause.** A holder listed eleven others at most, and dropped one to take in the next. The dropped one still listed it, so their digests differed, and the comparison pushed out another.

**Fix.** A list now has room for 255, and a request for a copy names the twelve that count most.

**Cost.** Eight bytes for each further holder. A blob with over 256 holders would still show the bug, and older programs cannot read a list of over eleven.

**Test.** `TestOverTwelveHoldersAgreeOnWhatTheyShare`.

**A lead, not traced.** With the fix and 300 blobs, the case that found the bug still failed, in its one run. Messages were down to 1,494 B/s at most, but the busiest journal changed by 1,023, 1,292 and 448 B/s in three successive minutes (measured).
The case allows the third busiest 200 B/s in the last minute. The holders may only have been settling.
