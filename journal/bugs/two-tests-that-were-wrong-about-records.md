# Two tests of key records that were themselves wrong

**`TestAKeeperCannotFillTheKeyIndex`** fed a real node 400,000 keys, and timed out under the race detector on a busy machine. It now runs on the simulated clock, with the same bounds,
and fails with a tenfold quota. `TestTheLogNamesAMemberThatUsesUpAQuota` checks the real node's log.

**`TestAPutTellsAFewKeepersAndTheRestHearWithoutAPull`** wanted exactly 24 nodes to know a key. A 25th may: a member of the configuration that is off the preference list.
It now demands that all 24 of the list know, and nobody else but members.
