# A storm's last vouch demanded 404s that only an order can bring

**How it shows.** Storm 12004887, in a sweep of fresh seeds at 9c462fe, broke "puts and 404s work again": a leader had 5,099 partitions in doubt. It refused no puts.

**Cause.** The fault is the judge's. The storm had cloned campuses, and its drill then destroyed two machines and restarted all the rest. At that start four keepers that had been cloned were found to be on old disks, so they were nobody's heirs.
With one of the dead, five members of a list of 24 could not hand off, and all the others were heirs. The quorum rule must then wait for a write-off.
The drill knows that, and did not judge the blow. But an earlier vouch had been given behind a cut, so `finishVouch` vouched again, and demanded 404s with no order.

In a replay `DoubtIsFinal` held, the doubt lasted another 75 s, and 404s were back 3.4 s after one write-off of those reported as missing.

**Fix.** The last vouch goes through the same steps as the calm's first, which allow one write-off where the contract lets a list wait for it.

**Test.** `TestTheLastVouchDemandsNo404sOfListsThatNeedAnOrder`. It destroys keepers in place of cloning them.
