# One zip of deep folders took 1.8 GB

**How it showed.** A visitor got the zip of 100,000 files beneath 60 folders with long names. Found by an independent test of the clients and connectors.

**Cause.** A zip was charged 400 bytes an entry, but keeps each whole path until its end.

**Fix.** Paths are charged by their length, up to 50 MB. They are added up for a second beforehand, so that such a zip gets 413.

**Cost.** A zip may begin a second later. One whose folders take longer to fetch, and then pass the limit or find no room, is broken off instead of refused.

**Test.** `TestAZipOfSixtyMegabytesOfPathsDoesNotHoldThem`. Such a zip is [now served, in little memory](a-zip-can-break-off-for-want-of-room.md).
