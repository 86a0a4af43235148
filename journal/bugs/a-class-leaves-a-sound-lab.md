# A class leaves a sound lab (open)

**How it showed.** Found by an independent test on real processes, with twelve readers at once. Behind an uplink of 20 or 8 Mbit/s, guests fetched a lecture up to 17 times, and up to 11 were refused. On own links of 10 Mbit/s it crossed up to four times for members, and ten for guests. Before [readers could leave a slow lab](a-slow-lab-holds-up-its-campus.md), it crossed 1.5 times at most.

**Cause, by reading.** A get that is behind takes a holder's prompt offer as proof that neither the uplink nor its own link is full. But the transport keeps those queues short. Guests and private nodes are no homes, so once they have left the labs, each crosses alone.

**Tests.** `TestAClassOfGuestsBehindAFullUplinkStaysWithItsSoundLab` and `TestAClassOnSlowLinksStaysWithItsSoundLab`, both simulated and marked.
