# A probe from within a campus's border makes a member (open)

**Found by** an independent test of the ring, on real processes.

**How it showed.** Laptops could be dialled from their own campus, whose border let in only answers. Over 80 of 100 took a place on the ring, and 226 of 981 lookups got 503 in a calm. Where labs were scarce they became keepers, and a quarter of puts were refused (measured).

**Cause.** A helper had any third member send the probe, often one of the asker's campus. One probe makes a member, and it takes eight misses in a row to undo that.

**Test.** `TestLaptopsThatOnlyTheirOwnCampusCanDialAreGuests`. Without a fix it failed on 11 simulated seeds of 11.
