# B2 to B5, S7 and T4: how they first showed

Found by an independent review of 7103b56. When this was written no fix of these had been tried, but for [slow bodies under congestion](slow-bodies-under-congestion.md). Each has an expected failure, and an entry
in the README's known issues. A change of protocol deals every seed anew, so the tests in `internal/sim/trial` try up to 16 seeds and end at the first that shows the bug. All figures are simulated.
[The lasting cut](b2-a-lasting-cut.md) and [the late answers](b3-late-answers-in-an-overload.md) have been fixed since. So, in part, have [upkeep's peaks](b2-work-that-can-wait.md) and [the gets as labs close](b3-gets-as-most-labs-close.md).
[B4](b4-five-copies.md) has had its attempts.

| Bug | Situation | Seen | Seeds |
|---|---|---|---|
| B2 | 15 idle labs, three minutes into a cut between two campuses of three | 10,190 to 14,859 B/s | 4 of 4 |
| B2 | The same labs under power cuts | 7,246 to 8,585 B/s | 7 of 7 |
| B3 | 25 nodes with busy processors are asked for lectures | 3 to 6% of answers late, by up to 21 s | 8 of 8 |
| B3 | They lose a fifth, which returns | 92.7 to 98.6% of gets in time | 8 of 8 |
| B3 | Nine labs in ten close, among 60 nodes | 84.9 to 98.4% in the next 15 s | 5 of 5 |
| B4 | Puts behind a cut between two campuses | 90% or more have five copies or more | 8 of 8 |
| B4 | Puts in an overload | 4 to 19% do | 8 of 8 |
| T4 | 120 nodes start, and get 15 s to settle | A few copies of the keepers' list are wrong. Not traced | 3 of 100 |

B5 has been [built since](b5-no-udp.md). S7's holes are in [security.md](../../docs/design/security.md#out-of-scope).
T4's [two stories](t4-stories-bound-to-their-seeds.md) and [the late lists](t4-tests-on-other-seeds.md) have been traced since. Storm 3295 has not.
