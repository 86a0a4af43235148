# A get that waited behind its node's other gets was refused (partly open)

**How it showed.** [A zip broke off on a slow link](a-zip-broke-off-on-a-slow-link.md), and only the zip was mended. Found by an independent test on slow networks. In the simulator, most of 60 small gets at once at 1 Mbit/s were refused after 8 or 9 s, with the link full.

**Cause.** A get earned time only by its own bytes. It also took its home for one that drips, and began again every three seconds.

**Fix.** A get is given the time in which the node's other slow gets have brought bytes, and blames no home meanwhile. That holds for a burst, and for each get that takes the place of one of those.
Gets beyond that number are refused as before, or else clients that ask for more than the link carries would all wait ever longer. A lab machine without a limit is as before too: its link has room for many, and what fills up is the campus's.

**Cost.** Such a call may be answered long after ten seconds and its own bytes' time.

**Still open.** A lab machine cannot tell that its own link has become slow, and refuses a long get as it would behind a full uplink. `TestALabWhoseLinkHasBecomeSlowServesItsOwnUser` shows it.

**Tests.** `TestAGetThatWaitsBehindItsNodesOthersIsNotRefused`. `TestANodeThatIsAskedForMoreThanItsLinkCarriesStillAnswers` guards the other side.
