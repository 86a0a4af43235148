# B3, in part: an overloaded node answered after its ten seconds

**How it showed.** Thirty real nodes on one core, asked for 30 lectures a second, answered 1,453 calls late, and had not recovered 45 s after the flood. In simulation one answer took 31 s.
Found by an independent review of 7103b56.

**Cause.** There were three.

- A transfer that had begun was given the time of a 16 KiB/s link, though it was the processors that held it up. Each one made the others slower.
- The door went by the median of seven waits. A node that is seconds behind takes one sample in a turn, so it let calls in for many seconds more.
- The door cannot know that a get is for 2 MB and not for 1 KB.

**Fix.** A get that has spent a quarter of its time under lag ends with 503 after seven seconds, less four times the lag, and stops its transfer. Lag does not grow with a slow link, so slow readers keep their time.
Two long waits in a row close the door at once. A node that is half a second behind begins no large body. A transfer that has brought nothing in its time is ended too, which only the real node did.

| Simulated: 25 nodes sized for small blobs are asked for lectures | Seeds with a late answer | The longest |
|---|---|---|
| The limit on a starved transfer alone | 4 of 4 | 14.6 s |
| And the door's two waits | 2 of 8 | 10.7 s |
| And four times the lag in place of twice | 2 of 24 | 11.2 s |
| **And no large body when far behind** | **0 of 24** | **8.4 s** |

On real processes, with the first two of those, the thirty nodes then answered all 8,647 calls in time, and were well 10 s after the flood. So they were with the final form, on another seed (one run each).

**Test.** `TestAnOverloadedNodeAnswersWithinTenSeconds`, which was an expected failure. The trials `busy-hosts` and `busy-uplinks` may no longer answer late: the second did so 400 to 950 times.

**A bug of the fix.** An independent check stopped a reader for 80 ms of every 200, on a slow link, and it never got 8 MiB. Lag now counts only beside other gets, or while the door is in overload, which takes 250 ms.
With the door's word alone, the thirty real nodes answered 152 calls late. The test is `TestAThrottledReaderOnASlowLinkGetsALargeBlob`. Such a reader must ask for one large blob at a time, and one that is always over 250 ms behind still gets no blob that takes over seven seconds.

**Three bodies at once.** When a change elsewhere dealt the test's seeds anew, seed 11 answered five gets late, one after 13 s. A node whose door was in overload was only 118 ms behind,
began three lectures in one turn, and their bytes then held its processor for eight seconds. Now a node that is in overload and 50 ms behind begins no second large body, and that get has 503.
Only that seed shows it: 66 others passed just before. Nodes that share a processor can still each begin one.

**Cost.** In an overload a get that would have brought its blob after ten seconds or more now gets 503, and what it had received is lost. That holds for a file that is being played, too.
A get during which the node itself was paused for over a second may get 503. No format or message has changed.

**The test's own host still fails about one seed in 128.** Of seeds 1 to 128, seed 110 failed (11.0 s) before a change to the orders, and seed 8 (10.7 s) after it. A later change elsewhere dealt them anew, and the test's sixteen pass again. So any change of protocol may fail it.
The late gets had not waited for orders. They began with no lag, and their node then stood still for seconds. To end a get sooner when its alarms ring late changed nothing, and was not kept.

**Since then.** The marked test has passed unmarked since 608e92b1. On a far smaller host [it is still open](late-503s-on-a-tiny-host.md).
