# A plain vouch skipped a former keeper that had become a guest

**How it showed** (measured, by an independent test of the core). Six labs were restored and wrongly vouched for. A laptop behind NAT had recorded 20 blobs since their backup, and talked to them. They denied up to 19, for good.

**Cause.** `vouch` asks the machines that may store for proof of a restore, but gave no summons, without which no guest can be asked. And former keepers brought their records only under a standing vouch.

**Fix.** If some such machine is neither a known keeper nor written off, the command first gives a summons, and waits for it. In that case the vouch is then refused.
Since records prove no restore, a former keeper also brings them to their keepers for a minute after it hears of a summons or a vouch. The command leaves three seconds for that.

**Cost.** A vouch takes 3 s longer where laptops may store, and 12 s if one of them is off. With one unused credential, an independent test had puts back after 15 s in place of 2. A former keeper makes two rounds of calls for each vouch.

**Test.** `TestFormerKeepersBringTheirRecordsAtASummonsOrAPlainVouch`. The case on real processes passes.
