# Verdicts of the check of the promises, seed 207

All 43 scenarios were played to the end at 26fb777 by [the mended check](check-seed-206.md), whose cuts stop TCP too: 657,989 calls, 65,787 acknowledged blobs and 1,442 faults.
52 promises held, 16 are broken, and 11 are not checked by the record.

**We had overloaded the machine.** The test suite, storms and other fleets ran beside it, some 250 threads waited for 32 cores on average, and the host withheld 16% of their time. Nearly every miss is a 503 that names an overload, with the cores over 90% busy.

| Broken | What the judge found |
|---|---|
| P9 | Late answers, such as a 503 after 19.6 s in `churn`. |
| P13 | Five or six copies, in many scenarios. |
| P15, P16 | 98.65% of gets were in time under churn among laptops, and 31% as a campus was lost in `churn`. |
| P18 | Two lookups named the wrong owner. |
| P21 to P23 | Upkeep of up to 8,893 B/s with no mass event, and 23,164 in power cuts. |
| P24 to P27, P32, P60 | Puts, 404s and confirmed names were refused, mostly in 2 to 40% of the calls. **`lab-restart` collapsed,** and took no put from its calm start on, as it once did [when starved before](check-seed-203.md). |
| P30 | 686 blobs in `island` and 10 in `churn` stayed at two copies for over a minute. |
| P33 | The fleet was not quite well 10 s after a flood of puts. |

No bytes were wrong. The only false 404s were 60 in `two-live-sides`, which the contract counts apart. 658 blobs were lost with three copies or more: 580 in the scenarios that destroy all their holders, and 78 in `half`.
