# Authenticating every datagram inside 5 KB/s

**Problem.** Gossip meets about one new peer a second and is met by one, and a lookup's answer nearly always goes to a stranger.
So the cost of *first contact*, in bytes and in round trips, is paid by the maintenance budget and by every get.
Replies also carry transfer tickets, which must be secret.

| Option | First contact, both ways | Extra round trips | Why not |
|---|---|---|---|
| A QUIC or libp2p connection (measured in the design study) | 4.7 KB; 9-11 KB | 1 or more | Two contacts a second are over the whole budget |
| WireGuard's handshake (Noise IK) | 240 B, without certificates | 1 | The caller must know the callee's key: 32 B more in each 27 B descriptor |
| Noise XX | about as ours | 1 | A round trip more on every lookup's answer |
| Sign every datagram, no sessions | 179 B on *every* message | 0 | Nothing is secret; a signature check for each ack |
| A pair key from certified static keys | about 320 B | 0 only if the key is known | The same 32 B a descriptor; no forward secrecy |
| **Signed hello with the request, welcome with the reply** | 474 B, then 25 B a message | 0 | The first request is not secret |

Only the last was built; the other sizes are sums of field sizes. The first request holds gossip or a key that somebody wants.
That an eavesdropper could see which key was a real cost, and [was later mended](secret-keys.md).

Measured on a shared machine (`go test ./internal/link -bench .`, both ends, test harness included): a first question and answer take
790 µs of CPU, and later ones 3.7 µs. With the simulator's fake cryptography, 6.9 and 2.0 µs. A link takes 33 KB with 150 sessions
and 52 KB with 250: 195 B a session, maps included. ChaCha20-Poly1305 was chosen over AES-GCM because it needs no key schedule to be kept or rebuilt.

## A peer that has forgotten the session

Nodes restart all day. Waiting for a timeout would make a restarted node look dead for seconds.

- *A short "reset" datagram* cannot be authenticated, and the message is lost until its layer retries (250 ms or more).
- *Keeping recent messages to resend* costs a copy of every message, on 600,000 simulated nodes too.
- *Bouncing the datagram whole* was chosen. It is no larger than what drew it, the sender can check that it is its own, and gets the text back.

The first sketch put the bounced message straight into a hello, to save a round trip. That would let anybody on the path have any recent
message decrypted for them, by bouncing it. So it waits for the new key, and recovery takes two extra round trips rather than one
(three in the peer's first 3 s).

## Replays without trusting clocks

A hello must be acted on at once, so only a timestamp can make it fresh, and students' clocks are wrong. A stale stamp therefore draws a
cookie rather than a refusal. The usual list of hellos seen turned out to be needless: the session's counter window covers a hello while
the session lives, and one number, the floor, covers it afterwards. The price: a member that opens three sessions within a second lifts
the floor to the present. That used to cost other callers a round trip for up to 3 s, so such a member now has a floor of its own.

A first guess was that a restarted node could take any stamp later than its start. A caller whose clock is 2 s fast breaks that: its old
hello is still in the future. Hence the floor starts 3 s ahead (`TestAHelloFromAFastClockIsNotTakenAgainAfterARestart`).

To see that the tests can fail, eight defences were removed one at a time: the starting floor, the floor after a close, keeping a session
while its cookie is good, the cookie for id zero, holding a bounced message back, the direction in the nonce, the counter window, and the
welcome's signature. Each failed at least one test.
