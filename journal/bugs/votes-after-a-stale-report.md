# A restarted laptop could wait over a minute for its votes

Found when a change of protocol dealt `TestAKeeperHasItsVotesBackWithinAMinuteAmongLaptops` a new story. At a62d44f it took 62 or 63 s in 2 restarts of 72, and 46 to 50 s in the rest (simulated).

**Cause.** A laptop is drafted a few seconds after its start. A leader that called it before then, and whose view never lost it, kept a report that said "no keeper". It left it out until it next asked, a minute later.

**Fix.** A leader asks again, at its usual growing intervals, a node that is on its list and says that it is no keeper. None of 144 restarts then took over 50 s.

**Cost.** A few more reports, for the seconds in which a view and a report disagree.

**Test.** That one, which fails without the fix.
