# A class left a sound lab

**How it showed.** Found by an independent test on real processes, with twelve readers at once. Behind an uplink of 20 or 8 Mbit/s, guests fetched a lecture up to 17 times, and up to 11 were refused. On own links of 10 Mbit/s it crossed up to four times for members, and ten for guests. Before [readers could leave a slow lab](a-slow-lab-holds-up-its-campus.md), it crossed 1.5 times at most.

**Cause.** A get that was behind took a holder's prompt offer as proof that neither the uplink nor its own link was full. But the transport keeps those queues short. Guests and private nodes are no homes, so once they had left the labs, each crossed alone.

**Fix.** No sign tells a slow home from those two, so one reader tries it out. The holders send beside its source for up to 400 ms, and win if the body then comes half as fast again (`fetch/race.go`).
The home allows one such race for a key in ten seconds, and passes a win on to the readers that are behind (`campus/hedge.go`). A home stops fetching for others only after such a loss.
This replaces the count of changes, the rule about two relays, and the guess at a node's own link from its finished gets.

| Twelve guests, measured | Before | After |
|---|---|---|
| An uplink of 20 Mbit/s, six lectures | Up to 7.8 crossings, 18 gets refused | Up to 1.2, none refused |
| Own links of 10 Mbit/s, four lectures | Up to 3.8 crossings | Up to 1.9, and mostly 1.4 |
| An uplink of 8 Mbit/s, ten lectures of 2 MiB | Not run | Up to 1.4, none refused |

Twelve members beside a lab of 10 Mbit/s are served within 1.4 s, with up to 1.7 crossings.

**Tried, and not kept.** To end a lost race by beginning the transfer anew cost that reader 250 ms, so the transport now retires a source. A winner had to double the rate at first, which a holder far away failed to do against a home of 25 Mbit/s.
Behind 8 Mbit/s, the first version still scattered one class in five: a race starved the relay, whose pause passed for a hang, or whose recovery passed for a win. A relay that has begun is now left only after a race, in which it counts for 10 Mbit/s at least.
Not built: a race by every reader, whose price grows with the class, and one against the next home, which crosses whole even if it loses.

**Cost.** A lost race sends up to 400 ms of the blob across again. Behind an uplink of 8 Mbit/s it holds the class up for as much as 0.9 s. A slow home costs a lone reader about 1.1 s in all (measured). A want, a have and an answer gain a flag or verdict that v0.3.0 passes over. Its homes allow no race, so their readers leave only if nothing comes.

**Tests.** `TestAClassOfGuestsBehindAFullUplinkStaysWithItsSoundLab`, `TestAClassOnSlowLinksStaysWithItsSoundLab` and `TestALargeClassOnSlowLinksSharesOneFetch`. `TestAFewGuestsLeaveASlowHomeTogether` guards the other side.
