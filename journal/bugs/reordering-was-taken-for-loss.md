# Reordering is taken for loss (open)

**Found by** an independent test of the transport, on real processes.

**How it showed.** A link of 100 Mbit/s lost nothing, but delayed each packet by 0 to 8 ms of its own. All 24 gets of 2 MiB missed their two seconds, with a median of 4.9 s. With the same delays in order they took 0.21 s (measured).

**Cause.** An ask was given up once it had been overtaken for a sixteenth of the least round trip, which is 0.13 ms on a campus. Nothing was learnt when its answer came after all. So every round looked like an overflow, and the window fell to four datagrams.

**Test.** `TestReorderingIsNotLoss`, on three paths and three seeds each.
