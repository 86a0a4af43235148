# A permanent copy was charged for ever

**Found by** an independent test of whatever deletes or refuses a copy, on real processes.

**How it showed.** A course from v0.3.1 was charged in full once it had a new edition, and stayed so after `retire --all`. Its lecturer's puts got 403.

**Cause.** A dead tag was excused only beside a live one, since a dead copy is charged until it goes. A permanent copy never goes.

**Fix.** The dead tags of a permanent copy are excused. The exception is a copy whose eight tags are all one payer's, or anybody could store for nothing by naming a file in nine courses and retiring them.

**Test.** `TestWhoeverHasRetiredACopyThatStaysIsNotChargedForIt`.
