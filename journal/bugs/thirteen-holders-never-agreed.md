# Thirteen holders never agreed on what they share

**Found by** an independent test of the core, on real processes.

**How it showed.** Laptops that were awake in turns left each blob on 22 of them. In the calm that followed, the busiest spent 6,700 to 9,200 B/s, and journals grew without end (measured).

**Cause.** A holder listed eleven others at most, and dropped one to take in the next. The dropped one still listed it, so their digests differed, and the comparison pushed out another.

**Fix.** A list now has room for 255, and a request for a copy names the twelve that count most.

**Cost.** Eight bytes for each further holder. A blob with over 256 holders would still show the bug, and older programs cannot read a list of over eleven.

**Test.** `TestOverTwelveHoldersAgreeOnWhatTheyShare`.
