# A get that waited behind its node's other gets was refused

**How it showed.** [A zip broke off on a slow link](a-zip-broke-off-on-a-slow-link.md), and only the zip was mended. Found by an independent test on slow networks. In the simulator, most of 60 small gets at once at 1 Mbit/s were refused after 8 or 9 s, with the link full.

**Cause.** A get earned time only by its own bytes. It also took its home for one that drips, and began again every three seconds.

**Fix.** A get is given the time in which the node's other slow gets have brought bytes, and blames no home meanwhile. That holds for a burst, and for each get that takes the place of one of those.
Gets beyond that number are refused as before, or else clients that ask for more than the link carries would all wait ever longer.

**Cost.** Such a call may be answered long after ten seconds and its own bytes' time.

**A link that had become slow.** A lab's link was taken for 100 Mbit/s, and a laptop's for the best that it had shown in ten minutes. A get that was slower was taken to wait for a full uplink, and was refused while its bytes flowed.
Both guesses are gone. Only a body that waits at a relay, or that a lab fetches for others, is now refused for being slow, and only below 4 Mbit/s, since [a class must be answered in time](a-slow-reader-was-taken-for-a-slow-relay.md) behind a full uplink. A lab's gets wait in line like a laptop's.

**Tests.** `TestAGetThatWaitsBehindItsNodesOthersIsNotRefused`, `TestALabWhoseLinkHasBecomeSlowServesItsOwnUser` and `TestALaptopWhoseLinkHasBecomeSlowServesItsOwnUser`. `TestANodeThatIsAskedForMoreThanItsLinkCarriesStillAnswers` guards the other side.
