# A repair fetched what a put was bringing

Found by the trial `half`, when a change of the overlay dealt its seed anew: a keeper took 6,940 B/s of upkeep, of which 3,333 were one body delivered twice (simulated).

**Cause.** A put had turned to a fourth keeper, and a holder asked that same keeper for the fourth copy. A repair waited for another repair of the same blob, but not for a put.

**Fix.** It now waits for a put's transfer too, but only for two seconds, since any publisher can make one crawl. A larger body can still come twice.

**Cost.** Such a repair begins up to two seconds later. **Test.** `half` in `internal/sim/trial` showed it, on that deal alone.
