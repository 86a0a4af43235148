# B2, in part: two leaders replaced each other's lists for ever

**How it showed.** Behind a lasting cut between two campuses that both reach a third, idle nodes went on at up to 22,466 B/s. Found by an independent review of 7103b56.

**Cause.** Each side of the cut has its own first keeper, and both reach the third campus, so each learns of the other's configurations. Half of such a list is silent to it, so it proposed its own,
and the other did the same a second later. Deputies joined in. Among 42 keepers that made four proposals a minute for each, and reports were nine tenths of all upkeep.

**Fix.** A leader asks its followers whether they still see a member that has been out of its own view for 15 s (`reconfig/distant.go`). If two do, it leaves the list as it is, or keeps that member in the next one,
as long as puts and reads work on its own side without it. With three campuses the list then never changes, since it waits 25 s before it gives up its margin.

| Simulated: the busiest node in the fourth minute of the cut, B/s | 15 keepers | 42 keepers |
|---|---|---|
| Before | 9,426 | 30,892 |
| A truce: a leader does not repeat a proposal that a rival has replaced | 2,855 | 10,466 |
| **Asking the followers** | **2,389** | **4,522** |

The truce failed since a rival's range and list seldom stay the same, and each deputy had to learn it anew. A first form of the fix proposed a distant member, took it for a lost newcomer, and proposed again four times a second.

**Tests.** `TestUpkeepSettlesBehindACutBetweenTwoCampuses`, which was an expected failure, and `TestListsKeepMembersBehindACutUntilTheyDie`.

**Cost.** A member that dies behind such a cut is replaced up to a minute later, when the leader next asks. Two hostile keepers can keep dead members in a list, though never so many that it stops working,
so it bears fewer further crashes. A report can carry the ids that are sought.

**One bridge.** Where the third campus has only one keeper in a list, the two leaders still took turns. In the fourth minute of the cut the busiest node took 5,717 to 6,238 B/s among 11 keepers,
and 9,206 to 11,134 among 21 (simulated, five seeds each). To go by one follower's word would let one hostile keeper hold dead members in a list. The ceiling only slowed that, to 6,232.
So one word now counts only where the leader has no quorum without that follower, which could as well hold the list by backing no proposal. `TestUpkeepSettlesBehindACutThatOneKeeperBridges` stays under 5,000 on its 16 seeds.

**Since then.** The marked tests have passed unmarked since 0a7c45f9.
