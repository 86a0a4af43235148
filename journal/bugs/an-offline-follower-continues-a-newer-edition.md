# An offline follower continues a newer edition's file with its own (open)

**How it shows.** A download by name began at the public site, and `wget -c` resumed it at an offline follower that was one edition behind. It exited 0 with a file of neither. Found by an independent test of the clients. 83ccac27 has it too.

**Cause.** The follower takes the editions that it knows for all.

**Why it is open.** The request does not say what it continues, and the node cannot know of the newer edition. It could only refuse every such range while offline, to DuckDB and the like too. That has not been tried.

**Test.** `TestAnOfflineFollowerContinuesNoNewerEdition`, marked.
