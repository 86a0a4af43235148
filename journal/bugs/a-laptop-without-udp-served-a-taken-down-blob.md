# A laptop without UDP served a taken-down blob (open)

**Found by** an independent test on real processes.

**How it showed.** A laptop started on a network that passes only TCP, and served its user a file that was taken down while it was off. At round trips of 200 to 600 ms that lasted from the seventh second until the eighth to fourteenth. At 1.2 s it did not end.

**Causes.** A node tries UDP alone for three seconds, and then pings a tunnel nine times before it uses it. The orders know nothing of that, and take six seconds without a message for no network.
And the nine pings must fit into eight seconds, so at round trips of over 0.7 s no tunnel ever opens.

**What was tried.** A node was not offline in its first 30 s if a tunnel had returned a ping since it started or woke, and the eight seconds ran from the last such ping. That held in 14 starts of 14 on real processes, up to 1.2 s. It came too late for the release.

**Test.** `TestANodeThatTurnsToTCPServesNothingThatWasTakenDown` is marked.

The same test saw two more cases, which were not traced. A laptop that woke with a changed NAT mapping served the file for four to seven seconds, at round trips of 2.8 s and more.
Eight laptops of one LAN that started together served it for up to four seconds, in four starts of ten, with the labs 2.4 to 4.4 s away.
