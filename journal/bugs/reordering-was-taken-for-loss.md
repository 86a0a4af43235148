# Reordering was taken for loss

**Found by** an independent test of the transport, on real processes.

**How it showed.** A link of 100 Mbit/s lost nothing, but delayed each packet by 0 to 8 ms of its own. All 24 gets of 2 MiB missed their two seconds, with a median of 4.9 s. With the same delays in order they took 0.21 s (measured).

**Cause.** An ask was given up once it had been overtaken for a sixteenth of the least round trip, which is 0.13 ms on a campus. Nothing was learnt when its answer came after all. So every round looked like an overflow, and the window fell to four datagrams.

**Fix.** An answer that comes after it was given up shows how far the link reorders. For a minute, all of the reader's streams then wait half as long again as that, and 50 ms at most. The median became 0.22 s (measured).

That alone was not enough at delays of 0 to 20 ms, where gets still took up to 4 s (simulated). A source drops a pull that was overtaken, and all three pulls that carried an ask could be. So asks are now repeated for as long as the link reorders, which made it 1.4 s at most.

**Cost.** None on a link that keeps order. On another, a true loss is noticed up to 50 ms later, and pulls are longer (not measured). The first cut of the window is not undone. At delays of 0 to 40 ms a get can take 3 s, as it can with the same delays in order (simulated).

**Test.** `TestReorderingIsNotLoss`, on four paths and three seeds each.
