# A cut between two campuses made a third copy and delete in a loop

**Found by** an independent test of the core, on real processes.

**How it showed.** The third campus's stores were about 70% full. Each fetched and deleted 1.6 to 5.1 MB/s for as long as the cut lasted (measured).

**Cause.** A holder behind the cut sees two live copies and asks for a third. The store that takes it sees five, is crowded, and deletes it. Both are right, and neither remembered.

**Fix.** A store that gets a quarter of its deletions back stops deleting for five minutes, and twice as long each time, up to an hour (`repair/returns.go`). A drain does not wait, nor does a store beyond its limit.

**Cost.** That store makes no room until its wait is over, which can be an hour after a long cut has healed. While the cut lasts, each wait ends in one more round of deletions that come back. Neither was measured.

**Tried first.** A wait for each key. Every copy then still went round once in each wait, which in a large store is the same loop, and it needed an entry for each key.

**Tests.** `TestACutBetweenTwoCampusesLetsTheCrowdedStoresOfAThirdComeToRest` (2,573 copies in two idle minutes without the fix), and `TestAStoreWhoseCopiesComeBackKeepsThemEverLonger`.
