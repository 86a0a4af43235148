# One keeper on a slow line held up everybody's repair

**How it showed.** One lab of ten could take 100 KB a second. After two crashes, repair went at about one blob a second while seven fast labs stood idle, and two more crashes 92 s later lost about 25 blobs of 2,000.
Found by an independent check of the disks. 7103b56 does the same, and [L4](l4-repair-on-a-slow-link.md)'s pace made part of it worse.

**Cause.** A keeper counted as slow only once it had owed a reply for two seconds, and each reply cleared it. So it was given every place that came free, and its rate became the holder's pace.
Behind copies that were stuck, the pace also never began to double: what one small copy added had faded below the size of the next before that was begun.

**Fix.** A busy keeper is also judged by how long its last reply took, and is passed over if another is far quicker. A blob at risk does not join a line of eight or more that is twice what the keeper has lately stored.
The pace rounds to the nearest copy.

**Cost.** A copy that goes to the second choice may leave a blob short of a campus, and so cost one more later. The few blobs that a slow keeper is given first still wait for it. No format or message changes.

**Tests.** `TestOneSlowKeeperDoesNotHoldUpRepair` and `TestOneSmallCopyStartsThePaceBehindCopiesThatNeverEnd`.
