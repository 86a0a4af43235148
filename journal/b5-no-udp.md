# B5: a node without UDP never worked

**How it showed.** On a network that passes only TCP, a node never got ready, and every get and put was 503. The contract makes it a guest. Found by an independent review of 7103b56.

**Cause.** The way in by TCP had never been built.

**Fix.** The socket carries the same datagrams through TCP tunnels ([protocol](../docs/protocol.md#without-udp)). No layer above it knows: to them the node is behind a NAT, and the test of reachability makes it a guest.

The danger was a node that takes to TCP because its peers are paused or dead, and then stays a guest. So silence only starts a trial. The node gives UDP up once a peer has returned nine pings by TCP and no echo by UDP,
and any datagram by UDP brings it back.

**Cost.** Every node listens on one more port, which answers strangers' pings, and holds up to 256 connections with 64 KiB queued for each. Strangers at hundreds of addresses can crowd guests out of those.
A node that hears nobody dials a few addresses in vain. The meter of upkeep reckons TCP's headers at the callee, but not its handshakes and pings. Measured on loopback, on two busy cores: such a guest is ready in 5 s, and moves 60 MiB in 3 s either way.
It was not tried on a link with delay or random loss.

**Tests.** `TestANodeWithoutUDPReachesMembersByTCP` in `internal/localnet`. `TestDatagramsGoByTCPOnlyWhileNoUDPPasses`, `TestAPeerThatOnlyKeepsSilentIsNotTunnelledTo` and `TestStrangersHoldOnlySoManyTunnels` in `internal/transport/datagram`.

**Three bugs in the fix.** An independent check showed that a stranger behind the same NAT could call by TCP from a laptop's UDP port, and was then sent all its datagrams. A caller now gets an address that is nobody's.
A second reading found that one stranger could crowd all guests out, and that a tunnel whose path had died was kept for a minute.
`TestAStrangersTunnelTakesNobodysAddress`, `TestOneStrangerCrowdsNoGuestOut` and `TestATunnelWhosePathHasDiedIsDialledAnew` show them.

The same check found four more.

- In an outage of UDP between labs, all turned guest and forgot each other, and some stayed off the ring for good. A lab machine that has been on the ring now keeps to UDP (`TestALabThatHasBeenOnTheRingTriesNoTunnel`).
  If it loses UDP for good, it is cut off until it is restarted.
- 70 guests by TCP took a lab to 6,732 B/s of upkeep, where its meter said 4,184. Their datagrams now count with TCP's headers (`TestADatagramByTCPCostsItsSegmentAndTheAcknowledgement`).
  The busiest lab of six then spent 5,070 B/s by the kernel's count, in one run, which is still over the limit.
- At 1 Mbit/s no put of 1 MB was taken, since messages waited behind seconds of bodies. They now go first, and a body's datagram is dropped after 100 ms (`TestMessagesOvertakeBodiesAndStaleBodiesAreDropped`).
  Such a put then took 45 to 49 s, against 42 by UDP.
- **Still open.** Silence is judged for the whole socket, so two nodes that hear each other on one LAN never try TCP (`TestANeighboursUDPKeepsNobodyFromTCP`). To judge it for each peer would have every node dial each dead one. That was not tried.
