# A search dropped or repeated the course that it named

**How it showed.** Found by an independent test of the clients. With round trips of 60 ms, typing an unlisted course's exact name opened another lecturer's course.
On a fast network the named course was on every page of the results, in the place of each page's last.

**Cause.** A search that had any hit gave up the name's lookup after 100 ms, and still said that it was complete. The named course was put in after the page had been cut.

**Fix.** A search waits for the lookup, and is incomplete if that fails. The named course goes first among all the hits, before paging.

**Cost.** A search for one word takes a lookup's time, and up to six seconds in an outage. The page shows what the node has at hand meanwhile. Not measured.

**Test.** `TestTheCourseThatAWordNamesIsFoundOnceOnASlowNetwork` in `internal/course/catalogue`.
