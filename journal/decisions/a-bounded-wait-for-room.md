# A bounded wait for room

All figures are simulated. Work that gives votes back [no longer waits at all](votes-before-the-ceiling.md).

## The problem

With [lists under a hard account](lists-under-a-hard-account.md), `make soak` [failed](../runs/storms-and-promises-under-the-hard-account.md): 9 storms of 1,600 were late with votes, 404s or records, and 23 seeds of 36 beside two crash loops.
Four more patches had followed. With all of them, three seeds of six still failed beside the loops, and so did `TestListsFollowRebootsBesideTwoCrashLoops` on some deals.

Nothing in that design promised progress. Once the quota for haste was spent, even a leader whose puts were refused had only a floor of 100 B/s. Routine work, which is what finds a missing record, had none.
A relay was dropped if its receiver was short. And promise 5 was missed all the same.

## The options

| Option | Verdict |
|---|---|
| Raise the quota again | It had been raised once. Any quota can be spent, and the next wait is then unbounded. |
| Take 71503640 back, and no more | Routine work and searches would wait without end, and 404s for 30 s and then for a minute that is not full. Storms 52101031 and 52101458 failed under that rule, as did one seed of 36 beside the loops. Not run again. |
| Nothing waits | A leader with a wrong view once spent 3 MB, and a lying source could keep a search going at the speed of the link. Not built. |
| **Every wait is bounded, and buys one round** | Chosen. |

## The rule

A leader, a member and a node's searches for keys each have a `Patience` ([since replaced](../bugs/upkeep-went-whatever-the-debt.md)). Work that finds no room at either end waits 2 s if puts hang on it, 10 s if 404s or votes do, and 40 s otherwise.
Then 24 KB go whatever the debt, which is one change of a list, and it waits again. So in endless debt routine work takes 600 B/s, and a search 2,400 (reckoned). A change that has begun is seen through.

The decision is the caller's alone, so no exchange is put off halfway. That deleted the quota, followers that were passed over and kept their seats, guessed votes of busy members, witnesses that could not be asked, and `rpc.Attempt`.
Relays are batched as before, and wait for nothing.

## The price

The worst minute of any node in `shocks`, with 400 nodes, on seeds 1 to 3, in B/s:

| | Hard account, af978f26 | Bounded wait |
|---|---|---|
| Cold start | 5,993, 7,949, 9,606 | 6,592, 7,612, 9,947 |
| Keepers restart with full stores | 6,748, 7,623, 10,212 | 7,673, 8,965, 10,312 |
| A crowd | 3,663, 3,020, 3,034 | 3,060, 2,870, 2,926 |
| A fifth is lost | 4,179, 4,532, 4,136 | 4,465, 4,291, 4,299 |
| It returns | 4,878, 4,723, 4,699 | 4,944, 5,234, 5,264 |
| A split | 4,905, 5,213, 5,036 | 5,004, 5,273, 5,272 |
| Healed | 4,828, 5,719, 5,405 | 5,048, 4,902, 4,434 |
| Every lab restarts | 5,368, 6,058, 5,452 | 5,550, 5,769, 5,532 |

The mean of these is 5,541 against 5,635. The hard account passed the limit in 13 of the 24, and this does in 15. So the hard account had bought under two percent.

## What it gains

| | Hard account | Bounded wait |
|---|---|---|
| Two neighbours in crash loops | 3 seeds of 6 fail | 0 of 12 |
| A reboot every ten seconds beside two loops: time without votes | 9 to 24 s | 9 s |
| A search for 50 keys of 20,000, in endless debt | 124 s | 3 s |

With 36 seeds beside the loops, none failed at a7b19046. [Of 4,000 fresh storms](../runs/storms-with-a-bounded-wait.md) none was late for want of room, though a wait of 2 s had a part in one failure.
The three waits were not varied, so what each gains by itself is not known.
