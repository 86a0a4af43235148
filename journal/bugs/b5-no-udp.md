# B5: a node without UDP never worked

**How it showed.** On a network that passes only TCP, a node never got ready, and every get and put was 503. The contract makes it a guest. Found by an independent review of 7103b56.

**Cause.** The way in by TCP had never been built.

**Fix.** The socket carries the same datagrams through TCP tunnels ([protocol](../../docs/reference/protocol.md#without-udp)). No layer above it knows: to them the node is behind a NAT, and the test of reachability makes it a guest.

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
  It gives UDP up only on another lab's word: see below.
- 70 guests by TCP took a lab to 6,732 B/s of upkeep, where its meter said 4,184. Their datagrams now count with TCP's headers (`TestADatagramByTCPCostsItsSegmentAndTheAcknowledgement`).
  The busiest lab of six then spent 5,070 B/s by the kernel's count, in one run, which is still over the limit.
- At 1 Mbit/s no put of 1 MB was taken, since messages waited behind seconds of bodies. They now go first, and a body's datagram is dropped after 100 ms (`TestMessagesOvertakeBodiesAndStaleBodiesAreDropped`).
  Such a put then took 45 to 49 s, against 42 by UDP.
- The tests of those three were each seen to fail with their fix taken out.
- One byte of UDP from any stranger, every two seconds, kept a laptop from TCP. Only what comes from an address that it has sent to counts now (`TestANeighboursUDPKeepsNobodyFromTCP`).
  That test allows a slow host two minutes. `TestANeighboursUDPDelaysNoTrialOfTCP` holds the node to its three seconds, on a simulated clock.
  One that can forge a peer's address still can.
- An independent check of hostile strangers sent frames of one byte. 10 MB/s took two cores, and that lab refused every put. Small frames are now read by turns, 20,000 a second in all
  (`TestTinyFramesAreReadNoFasterThanTheyCanBeJudged`). Under such a flood through all 256 tunnels, a guest gets 78 messages a second to that node (calculated).

**Pings that nobody counted.** What the meter still missed of those 70 guests was mostly pings: each tunnel in use had one every five seconds, at about 200 bytes with TCP's own, only to set off a call for an echo.
That call now goes by itself, and a tunnel is pinged only when it brings no answer (`TestATunnelThatIsAnsweredIsNotPinged`). A dead path is noticed in eight seconds, where it took five to ten. The meter and the kernel now agree to within 2 to 15%.
By the kernel the busiest lab spent 5,252 and 5,278 B/s in the second minute after the guests came, and 4,706 and 4,592 in the third (measured, two runs). The first is the excess of any boot (B2): the labs are still at their ceilings.
The second run kept idle tunnels for 150 s in place of 60. That gained nothing, and was not kept.

**Peers on one LAN.** Silence was judged for the whole socket, so laptops that knew each other behind a border that passes only TCP never tried it. To judge each peer alone is not safe: both sides of such a border see a peer that answers by TCP alone, and one wrong firewall could make guests of a sound network.
The labs tell the sides apart. A node that hears none, and either keeps nothing or misses more keepers than it hears, tries each peer that stays silent (`island.go`). Its neighbours' UDP then does not end its tunnels.
Three real laptops had 503 for all gets for over a minute, and now get all from 25 s after their start, or 25 to 60 s after the border has closed (measured, on a busy machine). At first only nodes that keep nothing did this, which left out the laptops that a small network has drafted.
Then any keeper that had lost the labs did, and an independent test showed that one lab's firewall made guests of eight sound desktops, even after that lab was switched off. Hence the count of keepers, and the return to UDP once nobody beyond has answered for 20 s (`TestKeepersThatAreMostOfTheNetworkAreNotStrandedWithoutALab`, `TestAnIslandReturnsToUDPOnceNobodyBeyondAnswers`).
The cost: while all labs are down, or in a network with none, laptops dial dead peers in vain, once in 20 s each. `TestAPeerOnTheSameLANKeepsNobodyFromTCP` now tells its socket that it is stranded, and also demands that the tunnel stays and that UDP's return ends it. `TestOnePeerWithoutUDPTakesNoSoundNodeToTCP` has the old set-up, with the other demand.

**A lab that loses UDP while it runs** stayed cut off until it was restarted, since labs that all lose it together would all turn guest. It now tries tunnels like any node, and at the end of a trial asks its peer for a word.
Only a lab on the ring that has heard UDP in the last two seconds gives it. The asker has heard none for over three, so that lab is not in the same outage, and stays on the ring.
Labs of one campus that still hear each other are not silent, and stay as in a cut. `TestALabThatLosesUDPReachesMembersByTCP` and `TestALabThatHasBeenOnTheRingTriesNoTunnel` show both sides, on real sockets. It was not run on whole nodes.

UDP that is [throttled or narrow](../decisions/throttled-udp.md) has its own entry.

## Still open

**A crowd of guests** has [its own entry](a-crowd-of-guests-fed-on-itself.md). Before that, the busiest of six labs took 6,333 to 6,483 B/s as they come, and 5,340 to 5,543 if they have UDP (simulated, three seeds).
So most of the excess is TCP's headers, and the rest is that of any crowd. No further fix was tried.
