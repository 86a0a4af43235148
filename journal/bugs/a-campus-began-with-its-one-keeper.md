# A whole campus began its roster with its one keeper

**Who found it.** A review of upkeep saw the roster's root pay 2,860 B/s. With the staged boot the roster took 3,700 B/s of the worst lab's 7,500, in a cold start of 2,400 nodes. All figures are simulated.

**Cause.** A newcomer that knows nobody on its campus asks members of others the way, and those named keepers first. In a boom a campus has one or two, which everybody knows.
So 71 of a campus's 79 followers shook hands with one lab, and took their first copy from it.
A follower that it refused also never rested for longer. Its next poll was answered, which ended its row of refusals.

**Fix.** The way names a laptop first, and in a boom no keeper. Only an answered comparison ends a row of refusals that a comparison began.
The busiest roster now takes 1,500 B/s, on a laptop that has room. The worst minute of that cold start is 5,400 to 6,900 on eight seeds, on the first keepers, of which the ring and the lists of keepers take most.

**What we guessed wrong.** That the root had to be capped.

| Tried, and not kept | The root's roster |
|---|---|
| Followers move to a stand-in once a lab says that it is short | 3,750 |
| And a lab without room names eight stand-ins, in place of refusing | 3,300 |
| And a keeper does no routine work in a large boom, and says that it is short | 2,550 |

The last, on top of the fix, left the worst minute as it was: a mean of 5,680 against 5,640 on six seeds. A follower's first contact costs 1.8 KB however it is answered.

**Cost.** In a boom a newcomer may have to ask more members before one knows the way.

**Tests.** `TestTheWayToAnotherCampusLeadsToALaptopFirst` and `TestALaptopWhoseComparisonsAreRefusedRestsEverLonger`.
