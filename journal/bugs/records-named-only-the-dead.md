# Records named only the dead

**How it showed.** An independent check grew six labs to 60, and retired the six one by one. Every blob had two live copies or more throughout. Yet 1.5% of the gets failed, and names opened at a superseded edition.

**Causes.** A record kept a silent holder for ten minutes, in case it was rebooting, so the last live one that it named could die first.
And a get whose recorded holders were silent gave up, "since nobody else would know". After growth, the other copies are not on the keepers that it tries by rank.

**Fix.** A record is replaced when it names under two live copies. A get whose recorded holders are overdue asks every keeper of the key.
With both, all 6,001 gets of the same script were in time, and all 120 names opened at their newest edition (measured).

**Options.**

- To insist on three live names would rewrite three records in four at a machine's first reboot, since a put's record names only three: about 500 KB for each keeper, if the machine has 10,000 blobs (reckoned).
- To send the record with each new copy costs as much again as a small copy, since it goes to 24 keepers. So one that still names a live copy waits until no blob at risk does.
  In a simulated split on starved hosts that left 1,744 last copies after a minute, in place of 1,959.
- The get could have polled the keepers, as for a 404. But a poll also searches the ring for missing members, and the budget for extra work pays for one in 120 answered calls. A plain question is enough, and is shed in an overload as a proof is.

**Cost.** A get for a blob with no copy in reach asks up to 24 keepers, where it asked about seven.

**Left.** A copy that is off the preference list is found only through the record. If both named holders die together, it is hidden for the seconds until its holder notices.

**Tests.** `TestARecordOutlastsOneMoreCrashAsHoldersDieOneByOne` and `TestAGetFindsALiveCopyThatNoRecordNames`, one for each cause. Both failed before.
