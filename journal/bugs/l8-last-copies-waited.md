# L8: last copies waited for other holders' third ones

**How it showed.** When third copies were [let go ahead of clients after up to four crashes](l8-copies-counted-on-hearsay.md), more blobs had only one copy a minute later: 172 where 136 had. Our own figures showed it.

**Cause.** The rise itself is within the seeds' spread: measured again, it rose on eight seeds and fell on six. But it hid a real fault. Each holder and each keeper serves last copies first, but they all share processors.
So the third copies of other holders took the time that clients had given up. In two bad seeds that we traced, a request to copy took 8 to 13 s, and most were given up and sent again.

**Fix.** With three or four partners lost, a holder lets no third copy go ahead of clients while it is sending a last one, or has sent or been brought one in the last ten seconds. With one or two lost, or over four, nothing changes.

All figures are simulated: 25 nodes, 1,000 blobs and nine times the calm's gets, in 32 seeds together. Each cell has the blobs with one copy, and those with two.

| Who goes ahead of clients | Four crashes, at 40 s | At 60 s | Three, at 40 s | At 60 s |
|---|---|---|---|---|
| Nobody, as at first | 1,034 / 11,344 | 229 / 7,375 | | |
| Both kinds, as before this fix | 1,118 / 7,260 | 280 / 3,261 | 199 / 2,448 | 22 / 382 |
| **Last copies, and then third ones** | **611 / 10,749** | **78 / 4,990** | **65 / 4,061** | **12 / 821** |
| The same, but a holder heeds only its own last copies | 737 / 9,215 | 122 / 4,071 | | |
| Last copies alone | 539 / 11,145 | 61 / 6,675 | | |

**Tried and not kept.** Places of their own for last copies, at holder and keeper, gained nothing beside the fix. To have third copies wait after two crashes too left 42 with one copy.
But a refused put leaves a last copy, so any overload might then hold up the repair that every blob is promised.

**Cost.** After three or four crashes in an overload third copies come later, by some ten seconds. No format or message changes.

**Left.** The wait is only for the last copies that a holder sees, and a starved holder may take 30 s to learn of the deaths. `TestRepairKeepsUpInAnOverload` is still expected to fail.

**Test.** `TestLastCopiesGoFirstAfterFourCrashes`. Without the fix 298 third copies were made before the last of 100 second ones, and with it 168.
