# Last copies starved beside TCP, and on a link that had just become slow

**How it showed.** An independent check of the transport's simulations. Beside one TCP download a last copy had 5 to 16% of 16 Mbit/s. Beside two clients on an uplink that had just fallen to that rate it had 15%. All figures here are simulated.

| Cause | Fix |
|---|---|
| Copies gave way to a queue for 20 s, and each get or dip of the queue began that time anew. | They give way for 5 s. A dip takes back only three times its length, and a get nothing. A trunk that knows no round trip to compare with does not begin by giving way. |
| They then competed as one new TCP flow, which needs a minute to win its half of a deep buffer. | Last copies compete as four flows, and grow in proportion to their rate. |
| Each body began again with four datagrams, or with one client's share. | It begins at the rate that the trunk has just carried. |
| A source tried for one second to drain its uplink's queue, and never again. The classes' weights hold only while it is drained. | It keeps trying while a blob at risk is squeezed, with pauses, and begins after 10 client-seconds of overload in place of 15. |

| A last copy's share of the first 20 s beside TCP, at 40 ms | Before | After |
|---|---|---|
| 16 Mbit/s, buffers of 50 ms; 200 ms | 0.16; 0.05 | 0.77; 0.53 |
| The same with four bodies at once, and the round trip known, so that it first waits 5 s | not run | 0.58; 0.52 |
| 100 Mbit/s, on a node that has never measured its link | 0.06; 0.01 | 0.20; 0.13 |

Such a new node takes its link for 16 Mbit/s, and behind another's queue it raises that only slowly. On the uplink that has become slow a last copy now has 0.60 to 0.78, and a third one 0.30 to 0.44.

**Tried, and not kept.** Last copies that never give way, or only on a node that has lately had clients: the slowest gets in a split then took 4 to 43 s. A source that lowers its pace after 2 or 6 client-seconds: 9 to 12 s.

**Cost.** Other traffic on a full link keeps about a quarter of it while last copies are made. Where gets alone keep a campus's uplink full for 5 s during a repair, they are late for the next 20. The simulated splits, with gets at up to 55% of the link, do not reach that.

**Tests.** `TestALastCopyHasItsShareOfALinkBesideTCP` and `TestABlobAtRiskHasItsShareOfALinkThatHasJustBecomeSlow`.
