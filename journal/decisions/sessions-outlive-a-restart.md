# A lab's sessions outlive its process

**The problem.** Among 60,000 real nodes a lab had 5,000 sessions, and after a restart of all labs it spent 43% of its processor time on opening them again.
Each costs a bounce, a hello, a challenge, a response and a welcome. Those were 7.4 of the 24 datagrams that a node sent in each of the restart's first 15 seconds, against 1.1 in the calm (simulated, 1,000 nodes).
[Tickets](few-handshakes.md) save the signatures and some bytes, but none of those datagrams and no round trip.

## The options

| Option | Gain | Price | |
|---|---|---|---|
| Tickets | Half of a restart's handshakes lose their signatures | A second handshake on the wire, and secrets on disk | Built earlier, and now given up |
| Save the sessions every few seconds, and jump the counters (RFC 8613, appendix B.1) | No handshake | What came since the last save can be replayed, unless each peer is challenged once | Reckoned |
| Shared memory that is no file | As the next, and it cannot be copied | It stays when a node is gone for good, and nothing ever removes it | Reckoned |
| **A file in the run folder, mapped into memory, with each session's counters as they are** | No handshake, and no challenge of a new hello | 2 MB on each lab, and 132 bytes written for each datagram. Only on Linux, and only in a `tmpfs` | Chosen |

There is no new cryptography, and nothing changes on the wire, so a lab gains as soon as it alone is upgraded. The construction is OSCORE's stored security context (RFC 8613, section 7.5; cited from memory).

## Why it is safe

| Danger | Defence |
|---|---|
| A nonce is used twice | The record is written before the datagram leaves. |
| A datagram or a hello is taken twice | Likewise before it is delivered. All counters below the highest count as seen, and hellos up to the latest stamp are challenged. |
| The process dies in mid-write | A checksum covers the record, and that session is lost. |
| The file is copied, or an older one is written over it | It opens with a checksum of the boot, its identity and its time of change. A write through the mapping does not move that time, once every page has been touched. Any other write does. |
| The machine is resumed from a snapshot, or another process has run on the data folder | Sessions are taken only beside a good [run note](the-run-note.md). A snapshot of which the kernel says nothing repeats nonces, as that of a running process always did. |
| The peer was revoked meanwhile | The orders are obeyed again at each start, after the sessions have been taken up. |
| The keys reach a disk | No file is made outside a `tmpfs`. That can be swapped out, as the process can. |

**What is new for an attacker:** the keys stay in the run folder while the node is stopped, so whoever can read that can open recorded traffic of those sessions.
And whoever truncates the file under a running node ends that process.

## What it gains

Simulated: `consortium-after-waves` with 1,000 nodes on eight campuses, one seed. Figures are datagrams for each node and second, in the worst 15 s. The second column also has [the fewer probes](less-said-in-a-failure.md), which hardly matter here.

| Labs come back over one second | Before | Sessions are kept |
|---|---|---|
| All datagrams | 24.1, without taps | 19.1 |
| Bounces | 0.9 | None |
| Hellos and welcomes | 4.6 | 2.1 |
| Challenges and responses | 2.0 | 0.7, and none once the latest stamp was kept too |

With labs that come back over four seconds, 27.0 became 19.9, and the worst node's upkeep fell from 4,618 B/s to 3,968.
A keeper used to wait 4.5 s before it met the others, to spare them challenges. It now waits only with strangers.

## What it leaves

**A reboot loses all sessions, and a calm's handshakes are no fewer.** Those are first meetings: about half are of 404s, and most of the rest a laptop's with a home.
Among 6,000 real nodes first reads had a p99 of 74 ms in the calm and 115 under churn, where 250 are allowed. So we built neither the gathered 404 nor a bound on a laptop's homes.
At 60,000 that figure was 273 ms for v0.3.1, and 210 on the undisturbed hosts. It has not been measured there since.
