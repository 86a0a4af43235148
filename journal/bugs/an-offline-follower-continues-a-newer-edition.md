# An offline follower continues a newer edition's file with its own (open)

**How it shows.** A download by name began at the public site, and `wget -c` resumed it at an offline follower that was one edition behind. It exited 0 with a file of neither. Found by an independent test of the clients. 83ccac27 has it too.

**Cause.** The follower takes the editions that it knows for all.

**Why it is open.** The request does not say what it continues, and the node cannot know of the newer edition. It could only refuse every such range while offline, to DuckDB and the like too.

**Tried, and taken back.** Offline, the node refused a range with no end, by which wget and curl resume. That stopped both. But an independent test showed that `aria2c -c` resumes by a range with an end, and still joined the two. And a program that seeks in a lecture sends the very request that wget does, which `TestAFollowedCoursePlaysAloneInTheMiddleOfAnUpdate` and two more tests demand offline, as the manual promises. The node has the same state and gets the same request in both stories, so no rule can serve one and refuse the other.

**Test.** `TestAnOfflineFollowerContinuesNoNewerEdition`, marked.
