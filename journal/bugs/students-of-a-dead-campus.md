# The students of a dead campus got 503 for ten minutes

**How it showed.** One campus of three lost power. Its students at home, guests or private nodes, reached three copies of every blob, yet 53 of 82 gets were refused after 7 s. Found by an independent test of the ring on real processes.

**Cause.** Only a home strikes another from the roster, and none was left. A get waited for each dead home in turn, a full second each from the fourth on. The first were forgiven after 3 s, and asked again. The limit was twelve setbacks, which outlasted the get.

**Fix.** Once silent machines have cost a get 300 ms, it hails all the key's other homes at once. It goes on with the first that answers, or turns to the holders if none does. A node remembers that nobody answered until somebody does, and meanwhile begins with that hail.
This replaces the rule that asked a laptop after two silent labs, and the full patience after three.

Two other rules were weighed, and not built. A plain time limit on the visit would send a whole class across the uplink whenever its home has a slow search. Skipping a campus that was dead, or shunning for ever longer, would refuse a get whose only copy is on a home that has just come back behind a cut.

**Cost.** Simulated, for 2 MiB with eleven dead labs: the first get takes 992 ms and later ones 392, of which 192 are the ring's. A reader sends up to eleven hails a get while its campus is dead.
A reader whose own link stalls for 0.8 s may now cross the uplink, where it used to wait.

**Tests.** `TestStudentsOfADeadCampusAreServedInTime` and `TestTheLastLiveHomeIsFoundInTime`.
