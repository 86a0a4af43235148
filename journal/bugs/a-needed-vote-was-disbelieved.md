# A leader disbelieved the keepers whose votes it needed

**How it showed.** In storm 52101603 at 8f95f414, one list of five refused puts and 404s through the whole calm, though all five ran and only one had rebooted.

**Cause.** Two keepers had a proposal from an island, of themselves and the one that later rebooted. The leader would take it only on a witness's word, and each of the two counted as silent while the other told of it.
It refuses such a teller if the rest could retire the list, and then outbids it. They could, since an heir can hand off. But to open the next list takes a quorum of votes, and the heir has none.

**Fix.** Where a member has rebooted and the rest are no quorum without the teller, the teller counts as needed. Its proposals then need only be of real nodes, as was already so for one that is needed to retire a list.
The price is that a hostile member is believed that much more readily, in a list that is down to its last quorum.

**Test.** `TestKeepersWhoseVotesAreNeededAreBelieved` failed on 3 seeds of 8 without the fix, its own among them, and on none with it.
