# A transfer on a very fast link never ended

**How it showed.** About one put of 10 MiB in ten hung on loopback, on a busy machine. The fault was on main from 4aa24015 to f4651d6e.

**Cause.** Arrival times come from the kernel's stamps, and can seem to go backwards by some microseconds. A source's mean time for a chunk then fell below zero, so that it seemed
to need longer for one block than for all, and was never chosen. With nothing asked, nothing was overdue.

**Fix.** The time cannot be negative. And a client's fetch that has room and asks for nothing is now given up like one whose sources drip.

**Test.** `TestArrivalsOutOfTimeDoNotStopAFetch`. The cause was found by reading, and the hang has not been seen since.
