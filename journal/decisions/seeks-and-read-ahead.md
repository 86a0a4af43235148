# A seek has the link to itself, and playing still reads ahead

**Problem.** A player asks for `bytes=N-`, reads a little and hangs up. Up to eight parts had been asked for by then, and nothing stopped them. At 100 Mbit/s an independent check measured
994 to 1,245 ms for the median seek that reads 1 MiB. Its floor is about 270 ms (reckoned): a part must be whole before it is hashed, and half of all such seeks span two.

| Measured, 41 seeks through a shaped 100 Mbit/s, one run each | 1 MiB: p50, worst, ms | 3 MiB: p50, worst | Bytes sent for 3 MiB |
|---|---|---|---|
| A search ends with its last reader (504a342f) | 335, 540 | 554, 1,409 | x2.21 |
| and the parts on the wire grow by slow start (aafe8df4) | 316, 991 | 447, 996 | x1.64 |
| and the new transport and homes (de4292e4) | 319, 644 | 405, 750 | x1.38 |

**Choice.** Both. A run of reading has a *depth*, the parts that it has ahead, and a *width*, those on the wire. The depth is as before, so a player has eight parts in hand.
The width is the number that have arrived, so the first two come alone. A request that cannot be a seek has the full width at once: one with no `Range`, or with a bounded one of up to 4 MiB.
Nothing is read past a bounded range.

**Others.** No read-ahead at all gave 252 to 467 ms in that check, but playing then stalls at each dead holder. To demote an abandoned get to a lower class would fill the cache with parts that nobody wants.
A width from the measured rate stays at one on a long, fat link (reckoned), since one part at a time never shows what the link can do.

**Price.** A client whose time-out is shorter than its transfer used to succeed on a later try. Each try now starts afresh. A reader that meets the node's own deadline still leaves the search running.
On a long link a player reaches its full width two round trips later (reckoned: the test machine has no `netem`).

**Wrong guess.** The first version started the next part from whichever goroutine saw the last one arrive, under the run's lock. That may have to get a list of parts, so a reader stood still with parts in hand.
`TestAPartThatFailedAheadOfNeedIsGotAgain` hung on it. One goroutine now starts them.
