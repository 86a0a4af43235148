# An offline follower continues a newer edition's file with its own

**How it showed.** A download by name began at the public site, and `wget -c` resumed it at an offline follower that was one edition behind. It exited 0 with a file of neither. Found by an independent test of the clients. 83ccac27 has it too.

**Cause.** The follower takes the editions that it knows for all. The request does not say what it continues.

**Tried, and taken back.** Offline, the node refused every range with no end. An independent test showed that `aria2c -c` resumes by a range with an end. And a program that seeks in a lecture sends the same range as wget, which the manual promises to serve offline.

**Fix.** We had concluded that the two requests are the same, but their `User-Agent` differs. While an edition is unconfirmed, wget and aria2 get 428 for a range that begins within a file, and so does curl if the range has no end. On real processes wget and aria2 now fail, and keep what they had.

**Cost.** Offline, those three must download a file from its start, and aria2 by one connection.

**Still open.** A program that resumes under another name looks just like one that seeks. The node has the same state and gets the same request in both stories.

**Tests.** `TestAnOfflineFollowerLetsNoKnownDownloaderResume`. `TestAnOfflineFollowerContinuesNoNewerEdition` is marked.

**Mended since.** The two requests differ in what came before: one that seeks began at byte 0, and can be redirected to its edition then. So while an edition is unconfirmed every range that names no file is refused, [whoever asks](../decisions/listings.md). The test passes unmarked.
