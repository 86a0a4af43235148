# Two machines that called each other at once never met

**How it showed.** In storm 7071 the last two machines started together, each with the other's address. Neither was ready after 80 s. Found by an independent check of the gaps.

**Cause.** A link keeps two sessions with one process, and may not drop one that was opened with a cookie while that cookie is good. A newcomer calls
a join address with a cookie, again and again. Each machine so came to hold two sessions that the other had called, and had no room for the welcome
to a call of its own. Each held only the ends that the other had had to drop, so no reply arrived, and both went on calling.

**Fix.** Such sessions always leave room for one that the node calls itself, and no further hello takes its place.

**Test.** `TestTwoMachinesThatKeepCallingEachOtherAtOnceMeet`. Without the fix 1 of its first 40 seeds failed. Storm 7071 passes with it.

**Cost.** A link may hold three sessions with one process. No message changes.
