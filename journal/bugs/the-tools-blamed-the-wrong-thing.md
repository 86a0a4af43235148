# The tools blamed the wrong thing

An independent test found three cases in which a tool judged from less than the system knew.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a clock a year ahead nothing opened, and `doctor` said `ok clock`. | Only callers' hellos showed the time, and nobody calls a laptop. It dropped each welcome as expired, without a word. | A welcome shows that a member takes our certificate. If that has ended by our clock, the clock is ahead. | `TestANodeThatNobodyCallsLearnsThatItsClockIsFarAhead` |
| An alert paged when labs closed for the night. | It averaged Prometheus's `up`. | It goes by the fleet's own count of machines that are down, which leaves out those that are closed. | `deploy/monitoring/alerts_test.yml` |
| A fresh `dev` network needed attention for good. | Its tour destroyed labs, and wrote them off only at the next start. | It does so once the network has healed. | `TestDevLeavesNoProcessAndResumes` |

**Rejected.** Reading on in spite of the clock, by the members' word on the time. A node would then take any expired certificate from whoever also said that it was last year.

**What stays.** A laptop whose clock is off by less than its credentials last reads well, and is not told. That needs the time in the welcome, which is a change of protocol for a round trip's gain.
