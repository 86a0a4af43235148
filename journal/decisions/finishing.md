# Only the start of a change waits for the budget

All figures here are simulated.

## The problem

A leader's rounds waited for its budget for reports. Each time that this held up something urgent we added an exception: doubt, refused puts, the end of a doubt, a drain,
and a guess at doubt for a leader that could not afford to ask. Storm 19137 wanted a sixth. Everybody had restarted, and a leader opened the new list and then told nobody for 15 s.
A campus was reimaged meanwhile, and the old list, all heirs, needed the operator.

## Options

The busiest minute of any node, in B/s, in the trial `shocks` with 200 nodes and seed 1:

| | Keepers restart | A crowd | A fifth lost | It returns | A split | Healed | Labs restart |
|---|---|---|---|---|---|---|---|
| A sixth exception: "reconfig: finish a change that is open without waiting for the budget" | 40,315 | 5,289 | 6,851 | 7,036 | 9,473 | 14,557 | 11,289 |
| **No round waits, and a proposal does** | 35,418 | 3,275 | 5,719 | 7,134 | 8,462 | 12,874 | 10,069 |
| The same, as it ended up, with other changes of that day | 35,759 | 4,314 | 6,482 | 6,541 | 9,067 | 13,466 | 11,280 |
| The same, but three dead members end the wait | 34,310 | 5,720 | 8,379 | 6,860 | 9,052 | 15,964 | 12,196 |

`young`, `upkeep` and `consortium` gave the same figures either way, since their leaders never use the budget up.

To put a round off saves nothing, for it must still be held, and it leaves two lists exposed to every failure meanwhile. To put a proposal off saves all its rounds, because the next one takes its place.
So a leader that has spent its budget now proposes at most twice a minute, unless it is in doubt, refuses puts, has a member that has resigned, or can raise the margin of a list of lab machines.
We first left the last out, and `TestATermOfPowerCutsStopsNoPut` failed on two seeds of three. All the exceptions for rounds are gone.
Each follower's own back-off still paces the calls to it.

## A campus that only restarts

That failure showed one more thing. Two seconds after one campus of three went dark, the leaders had replaced a list with a margin of 3 by one with none, and it took them nine seconds to get it back.
A power cut on another campus in that time needs the operator. The old list would have borne the absence, so a large list now waits ten seconds before it gives up all its margin, unless it is in doubt or refuses puts.
A campus that is back by then costs one change where it cost two. The price is that three more deaths in those ten seconds leave a doubt, where it took five.
