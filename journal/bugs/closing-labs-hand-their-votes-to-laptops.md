# Closing labs hand their votes to laptops, which then go home (open)

**Found by** an independent test of the core, on real processes.

**How it shows.** Three labs stay on, 24 hand over, and nine laptops are switched off within ten seconds as the building closes. No put is taken that night, nor in the morning until a vouch (measured).

**Cause.** The hand-over makes labs scarce, so laptops are drafted, and outvote the three.

**Fixed in part.** A laptop that saw enough labs by day is not drafted while only labs that close have gone, and those that stay on have room, are on three campuses, and are 2% of the fleet. That holds for a weekend.

**Cost.** Where just three stay on, the night's blobs have three copies until morning. If one of the three dies, calls fail until the laptops are drafted, under 20 s later.
If the others had also been switched off only a minute into their hand-over, some absent keys still got 503 four minutes later. That was not traced, and did not happen after a whole hand-over (all simulated).

A laptop that starts after the hand-over cannot tell a night from a small network, since labs that have resigned are in no view. So those that stay on tell it, by a bit of their role.
Up to two laptops [fill in](two-crashes-at-night-stop-puts.md) all the same.

**Still open.** Laptops are still drafted where the labs that stay on are too few, too full or on under three campuses, since their copies are needed. They would have to store without voting. That was not tried.

**Tests.** `TestLaptopsThatLeaveAtClosingTimeTakeNoVotesAlong` and `TestLaptopsStandInForALabThatDiesAtNight`. So is `TestLaptopsThatComeAfterTheHandOverTakeNoVotesAlong`. `TestLaptopsTakeNoVotesAlongWhereLabsStayOnAtTwoCampuses` is marked.
