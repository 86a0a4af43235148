# A probe from within a campus's border made a member

**Found by** an independent test of the ring, on real processes.

**How it showed.** Laptops could be dialled from their own campus, whose border let in only answers. Over 80 of 100 took a place on the ring, and 226 of 981 lookups got 503 in a calm. Where labs were scarce they became keepers, and a quarter of puts were refused (measured).

**Cause.** A helper had any third member send the probe, often one of the asker's campus. One probe makes a member, and it takes eight misses in a row to undo that.

**Fix.** The helper picks a third member outside the asker's campus, if it knows one that answers. Otherwise any will do, so a network of one campus and a campus that is cut off keep their members. No message has changed. Then 0 of 100 laptops were on the ring, and 981 of 981 lookups were right (measured).

**Cost.** A test often crosses campuses where it did not, which adds a round trip to a start (not measured). A lab machine behind such a firewall is now a guest too, and keeps no copies. The helper chooses, so the fix holds once the members are upgraded.
A laptop that is tested while its campus is cut off can still become a member, until its next test.

The changed timing also brought out [a lookup that went in a circle](a-lookup-went-in-a-circle.md).

**Test.** `TestLaptopsThatOnlyTheirOwnCampusCanDialAreGuests`. Without a fix it failed on 11 simulated seeds of 11.
