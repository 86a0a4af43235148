# A thousand nodes at full weight

**The question.** Do gets of 2 MB keep their promise through the consortium's failures, when each campus has one uplink that is half full in the calm, and packets have 1,500 bytes?
One machine cannot answer: 500 such gets a second are 8 Gbit/s to the readers, and shaping that beside 1,000 processes takes more than 32 cores.
The smallest fleet that the target allows is 50 machines in five sites.

**The uplinks** (reckoned). A campus reads 1,600 Mbit/s. A class shares a fetch, so a third of that is distinct, and four copies on five campuses leave a fifth of those to cross: about 100 Mbit/s.
So each uplink gets 200, from the end of the fill on.
