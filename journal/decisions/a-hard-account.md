# A hard account for upkeep

## The problem

[The one account](one-account-for-upkeep.md) counted every byte, but did not bound them: on 6,000 real nodes the worst minutes were four times the limit.
A simulated fleet of 1,200, with every datagram booked by its kind, showed three causes besides the changes of configuration that did not wait.

- **Strangers could not be refused.** A hello has cost 300 bytes before its callee can say no. A join address spent 245 KB of its first minute on newcomers, and 116 KB when its campus came back.
- **A peer's word was coarse and short.** Five bits named the work that had no room, were believed for four seconds, and said "full" to changes of configuration only when it was too late.
- **Half of the minute was kept for the future.** Only 137 KB could go at once, and an event wants about 170 in its first ten seconds. That is why overdrafts had been needed.

## The invariant

Package `upkeep` states it. The figures of each step follow as they are taken.
