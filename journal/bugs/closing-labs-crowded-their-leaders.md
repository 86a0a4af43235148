# Labs that were closing took their leaders' room

**How it showed.** In the trial `days` (70 nodes, simulated), the second evening's busiest node passed 5,000 B/s on three seeds of four.

**Cause.** A lab that had resigned reported to its leaders every 10 to 20 s. It gets no relays, so each report pulled the latest puts.
A leader with many such labs never had room for the change that they waited for, and after 30 s made it on credit.

**Fix.** Until it has heard of the change, such a lab reports once a minute, if the list has 16 members or more.

| Seeds 1 to 4 | The second evening, B/s | Until all know that they are released |
|---|---|---|
| Before | 5,422, 3,778, 5,285, 5,491 | 42 to 98 s |
| After | 4,172, 4,258, 4,761, 4,899 | 76 to 93 s |

**Still open.** An overdue leader asks for the room of one round, and a change takes three, with pulls. So the margin is thin.
