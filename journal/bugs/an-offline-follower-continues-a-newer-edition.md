# An offline follower continued a newer edition's file with its own

**How it shows.** A download by name began at the public site, and `wget -c` resumed it at an offline follower that was one edition behind. It exited 0 with a file of neither. Found by an independent test of the clients. 83ccac27 has it too.

**Cause.** The follower takes the editions that it knows for all.

**Fix.** The request does not say what it continues, so the node says 503 while the name's quorum is out of reach. That is needed only for a range without an end, by which wget and curl resume. DuckDB, boto3 and rclone ask for ranges with an end, and take all of them from one node. A program that begins with `bytes=0-` is sent to the edition's own address, where it can seek.

**Cost.** `wget -c` and `curl -C -` by name fail offline, even if the download began at this node. It can be begun again, at the speed of the disk.

**Test.** `TestAnOfflineFollowerContinuesNoNewerEdition`, which failed before. `TestANewEditionCostsOnlyWhatChangedAndOutlastsAPowerCut` made the very request that must be refused, and its range now has an end.
