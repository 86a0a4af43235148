# A laptop whose link had become slow blamed the uplink, and refused its user

**How it showed.** `TestALaptopWhoseLinkHasBecomeSlowServesItsOwnUser` got retry-later after 10.4 s. In the simulator it missed on none of 40 seeds at 51aabf68 and at 498ac87a, and on most from c5d2f9c8 on. So it was no luck of the seed.

**Cause.** That commit gives a crawling get no extra time if it comes from another campus, the node's link was fast lately, and a call to a neighbour is prompt. But a body still counts as from afar once the lab that relayed it has it whole, and under fair queueing a call is prompt on a full link too.

**Fix.** A get that reads from another home, and no longer through a relay, does not wait for the uplink. No message changes. That story and `TestAGetThatCrossesAChokedUplinkByItselfIsAnsweredInTime` now pass on all 40 seeds.

**Not covered** (reckoned, not run). A laptop that crosses by itself cannot tell a choked uplink from a link of its own that queues fairly, and has fallen from over 40 Mbit/s to under 1.6 within a minute. Its user gets retry-later, and the bytes go on arriving for the retry.
