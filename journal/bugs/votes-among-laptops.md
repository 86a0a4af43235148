# A restart among laptops cost five minutes of votes

**How it showed.** Found by an independent check of storage. Among 20 keepers without `--always-on`, one restart kept `/readyz?voting` at 503 for 302 s, where a minute is promised.

**Cause.** A leader that is no lab machine left a list of 16 or more alone for one changed member, until five minutes had passed.

**Fix.** A member that has come back, or a keeper for which a list has room, makes the list due, as soon as 45 s have passed since its last change.

**Cost.** Where laptops store and restart, a list may change every 45 s for that alone. In a fleet of 500 or more it still waits for room under the ceiling. Not measured.

**Test.** `TestAKeeperHasItsVotesBackWithinAMinuteAmongLaptops` in `internal/sim/storm`.
