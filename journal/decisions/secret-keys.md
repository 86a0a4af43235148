# Keeping keys off the wire

**Problem.** A hello carried its first message in the clear ([link.md](link.md)), and at size nearly every holder is a stranger. An independent check read
the key of a get off its first datagram. A get's tail is the project's key number, so the cure had to be cheap.

All figures are simulated, with the storage of v0.2.0: `driftwood-sim trial crowd --nodes 2000 --blobs 2000`, some 5,900 cold gets of 2 MB for each of three seeds,
at 1% loss and 4% churn a minute. The last three rows were rough patches, thrown away.

| Option | p50, ms | p99, ms | |
|---|---|---|---|
| As it was | 232, 234, 233 | 393, 371, 370 | Keys in the clear |
| **Only gossip rides in a hello** | 246, 246, 247 | 400, 390, 397 | Chosen |
| Nothing does, as in Noise XX | 273, 271, 271 | 436, 428, 435 | A lookup's answer pays a round trip too |
| The choice, but a peer that was ever met is sealed to at once, as in Noise IK | 246, 248, 245 | 394, 399, 394 | No gain: a reader has seldom met the holder |
| The choice, with each empty hello sent twice | 246, 242, 247 | 379, 393, 392 | Within the noise; four holders are asked anyway |

Not built:

- *Static keys in a window.* 24 keepers at 32 bytes more do not fit a datagram, and the first message would lose its forward secrecy.
- *Sealing under the network's secret.* Free, but the eavesdropper on a campus's Wi-Fi is a student, and has it.
- *Asking by a hash of the key.* Whoever knows a course's keys could still tell which one is being read.

**Choice.** A message is secret unless its kind says otherwise, and only the overlay's kinds do, bar the query. Queries go to fingers and neighbours, which have
sessions, so lookups keep their pace: at 3,000 nodes p99 went from 113 to 117 ms, and at 10% loss from 174 to 179. A lookup's answer stays public.
It names keepers, which tells no more than whom the reader calls next.

So a cold get pays one round trip to its nearest holder: 13 ms, or 6%, at the median, and about 18 ms at the 99th percentile. In return the holder has proof
of the reader's address before it grants a ticket, which [aiming.md](aiming.md) needs in any case. A first contact takes 4 bytes more, and one for storage 110.
Mean maintenance at 300 nodes went from 1,321 to 1,316 B/s, and its busiest minute from 2,343 to 2,419.

**What we guessed wrong.** That remembering peers' keys would win the round trip back. It can only do so once a node keeps to a few peers,
as it would with a home on its campus. Then sessions can be kept as well, and the hello of a secret message is already the empty first message of Noise XX.

**A side effect, since mended.** Storage timed a first request from before the handshake, and so took a new holder for twice as far away as it is. With one source that cost nothing.
But a new holder at 25 ms lost to a known one at 40: 200 KB took 91 ms in place of 62, and 2 MB 229 in place of 216. A dead source was passed over 25 ms later (all simulated, means of 40).
Now the link tells a layer when the welcome came, and the round trip counts from then.
