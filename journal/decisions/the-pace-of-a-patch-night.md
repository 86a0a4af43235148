# The pace of a patch night

No patch night had been finished on many real nodes. [`ok-to-stop`](ok-to-stop.md) once gave 14 waves for 8 campuses, and each wave waited some 80 s.

**The plan.** Just after a reboot or a wipe, those machines have no votes, so they and one campus may be a quorum. The plan then halved campuses for an obstacle that was gone a minute later. The test had been made to wait for that (d409c9c7), but an operator would have kept the bad plan.
A machine now judges a second time, as if all that run had their votes. If that passes, the refusal is `early`, which stops a wave but not the plan. The test asks once again.

**The wait.** We guessed that lists changed slowly. But on 200 real nodes one wave waited over two minutes, at whose end every node had its votes. A simulated trace showed objectors that had handed the old list off, and had not heard that others had.
A leader tells only its backers of a retirement, and the rest at its next routine call.

| Option | Longest wait | Busiest node's upkeep, B/s |
|---|---|---|
| As it was | 65 s; on real nodes over 120 | 4,567 and 5,766 |
| The leader tells everybody | Not built: more upkeep in the fullest minute | |
| The machine asks those who stay, in the call that it makes anyway (2f254c42) | 21 s; on real nodes a wave took 17 to 107 s | **6,253 and 7,368** |
| And a campus waits while a neighbour's reboot still fills that one's minute (4b4b5e66) | 64 s; on real nodes a wave took 69 to 73 s | 4,968 and 5,450 |

These are two seeds of `trial outages` with 70 nodes, but for the real ones, which had 200. We chose the last: the stale news had been pacing the waves by accident, and a machine's own reboot takes a minute anyway.
