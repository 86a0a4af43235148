# A swamped host paid for old hellos

**How it showed.** In the trial `busy-hosts` the ring was not right within 20 rounds of a campus's return. That was blamed on repair, and 1b8ba303 answered it by luck of the seed: at af978f26 four seeds of twelve were late after the return, and two more after the loss. All figures are simulated.

**Cause.** The fifteen machines that return share one small host, which stayed over two seconds behind for 50 s. Every keeper called them at once, and each call began with a handshake.
A request goes stale after 500 ms, but a hello was answered for up to two seconds, long after its sender had sent another. Meanwhile the replies to the machines' own gossip went stale and were dropped, so some had met nobody after 24 s.

**Fix (055e8ccd).** A hello goes stale as soon as a request does. `TestALateHelloIsDroppedWhileALateReplyIsStillRead` pins the rule.

| Hellos; other datagrams go stale after | At most two exchanges of upkeep while swamped | Rounds until one ring, in a shorter story (mean of six seeds) | Late seeds in the whole trial |
|---|---|---|---|
| 2 s; 2 s | | 12.6 | 6 of 12 |
| 2 s; 2 s | Yes | | 0 of 12, but with a median of 16 rounds |
| 2 s; 5 s | | 11.4 | |
| 5 s; 5 s | | 12.3 | |
| **500 ms; 2 s** | | **8.4** | **1 of 12,** with a median of 11 |
| 500 ms; 2 s | Yes | 8.8 | 1 of 16 |
| 500 ms; 5 s | | 8.8 | |

The bound on exchanges adds nothing to the fix, and would delay heartbeats, so it was left out.

**What is left.** On seed 11 a host never catches up, and the ring is late after the heal too, which it was not before. Reading replies for 5 s mends that heal, but not the return. It was left out, since a put takes a reply for word of a live holder.
A process that gets its turn less often than every two seconds loses just the replies to its own requests, which arrive first.

**On real processes** the fix does nothing for gets. With forty nodes on one core, side by side, 94.7 and 94.0% were in time as every lab restarted before it, and 94.9 and 93.9% after (measured).
Those misses fall in the five seconds in which thirty processes start on that core, and 99% of forty seconds allows 0.4.
In a split it was 98.1% before and 95.7% after, on different seeds and loads, and earlier runs range from 88 to 98. Repair fills the core for 15 s there, as its share allows. Both are a known issue.
