# A witness without UDP came too late among many silent addresses

Found by an independent check of [the witnesses](witnesses-on-another-ring.md).

**How it showed.** Twenty-four labs were restored, and all but one came back at new addresses. Their only witness had no UDP, and had been restarted while they were down. Acknowledged blobs got 404, for good.

**Cause.** A node that hears no UDP tried six addresses at once by TCP, in the order of its datagrams. A call to a silent address held its place for four seconds, and the first few could take their turns again before the last had had one.
The labs wait ten seconds for their witnesses.

**Fix.** There are no turns any more. Every address that the node sends to is called, up to the 128 tunnels that it may have anyway, and one that took no call is called again by the next datagram.
The limit of six now holds for what costs more: only the six tunnels that answer first are pinged on.

Measured on real processes, with the labs started 15 to 23 s after the witness:

| | Runs with a false 404 | The witness was ready, after the labs' start |
|---|---|---|
| 9c462fe | 4 of 7 | in 4 to 9 s in three runs, and not within 35 s in the others |
| With the fix | 0 of 7 | in 2.8 to 6.4 s |

With the fix, one run with 62 labs of 63 moved, and seven with 6 or 24 labs that had not moved, gave no false 404 either.

**Cost.** A node that hears nobody makes more calls in vain, which no meter counts: about 45 B/s for each silent address. By the kernel's count that witness sent 1.7 to 1.8 KB/s while it was alone, where it sent 0.9.
Laptops that were cut off from 66 labs sent 3.8 KB/s in the first 20 s and then up to 3.0, where they sent 2.6 and 1.7 (measured, one run). No message has changed.

**Tests.** `TestTheLastOfManySilentAddressesIsTriedByTCPAtOnce`, which was the expected failure, `TestAnAddressThatTookNoCallIsTriedAgainByTheNextDatagram` and `TestOnlyAFewOfManyTunnelsThatAnswerAtOnceArePingedOn`. All three fail without the fix.

**A bug in the fix.** An independent check cut the six tunnels that had answered first, during their trial. The others were never pinged again, the witness came 20 s late, and acknowledged blobs got 404 in three runs of three.
A trial that has stalled for half a second now keeps no other waiting. Two runs then gave no 404 (measured). `TestOtherTunnelsArePingedOnOnceTheFirstFewStall` shows it.
