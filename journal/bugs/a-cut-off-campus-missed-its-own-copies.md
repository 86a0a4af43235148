# A cut-off campus missed copies that its labs had

**How it showed.** One of four labs was off while a student read, so the next homes cached the blobs. It returned, the campus was cut off, and 31 of 63 cached blobs got 503. So did a quarter of a followed course, a minute after two other labs had restarted.
Found by an independent test of the ring on real processes.

**Cause.** Only a key's home knows who has a copy, and only in memory. Nobody asked another machine once the home had failed.

**Fix.** When the likely holders are silent, whoever makes the search also asks the key's other lab homes, seven at most, for a whole copy. A lab lends one to its campus without a pass. That shows no more than asking it as a deputy did. An older lab declines.

**Cost.** Up to seven calls within the campus, for a get whose holders are all overdue. None is made for a key that its keepers deny, or in an overload. The simulated get takes 373 ms.

**On a campus of more than eight labs,** the follower may be none of the key's homes, and a home that has restarted learns of its blobs at eight a second. So the search now asks every lab, with a new call (`Stock`).
Each answer says whether that lab follows anything, and one that does not is left out for a minute. A usual campus thus pays 75 calls a minute for each node that searches in vain, and one for each follower in each such search. A mark in the roster would have changed the gossip's format.

**Tests.** `TestACutOffCampusFindsWhatALabCachedWhileTheHomeWasOff`, and `TestALargeCampusFindsWhatALabFollowsAfterTheHomeHasRestarted`, which has a control beside it.
