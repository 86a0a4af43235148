# Aiming, flooding and false reports

**Problem.** An independent check, with a credential that could only read or with none, aimed 47 MB at a member for 366 bytes, drew 67 times its bytes onto a stranger,
slowed a holder 25-fold for everybody, and filled a core with 68 Mbit/s. The cause was the same each time: an address or a report was taken on one peer's word.

Measured on real processes by `internal/attack`, before and after:

| Attack | Before | After |
|---|---|---|
| A ticket for a victim's address | 2,162 times the attacker's bytes | 94 bytes in all |
| Lookups that name a victim as origin | 18 times | 2.5 times |
| Forged confirmations of a dial-back | 3.0 times | nothing |
| Dial-backs to a victim | 1.3 times | 1.3 times |
| False reports: the pace that another reader is offered | an 18th | a half, while the liar takes the other |
| A stranger's forged hellos | every first contact needs a cookie | none does |

## Addresses

A session used to follow its peer to any address, and a bounce brought the victim's ticket back to the attacker. Checking each new address with a challenge, as QUIC does,
would have been one more exchange and one more state. Instead a session never moves. The handshake is the proof, and a peer that has moved is bounced like
one that has restarted. The price is two round trips with each peer after a laptop changes networks or its NAT picks a new port.

A lookup's origin cannot be proved, since any member may claim to be forwarding.

| Option | Why not |
|---|---|
| Answer back along the path | Twice the hops |
| Shake hands with the origin first | 25 ms more on a get (simulated, [secret-keys.md](secret-keys.md)), and the hello is still 2.7 times the query |
| A limit for each destination | An attacker could use up a student's share, and so fail that student's lookups |
| **Pad the query until it pays for its answers** | A hop takes 772 bytes where it took 98: some 5 KB a lookup, none of it maintenance |

Hearsay cannot be padded within the byte budget. A member that named invented peers without pause drew 13 hellos a second from a laptop, and 73 from a keeper (simulated).
Now each node stops following a member up after 16 vain tries: 50 to 90 hellos at first, and then one in seven seconds at most. Healing after half of 3,000 nodes
are lost, a split, or a lost campus takes as long as before (two seeds each, all within 7.5 rounds). **That first burst is still far over three times what it cost,** at every node that the attacker visits.
A name costs 21 bytes and asking after it twice some 660, so no smaller allowance mends the ratio. These were weighed, and not built:

| Option | Why not |
|---|---|
| Follow hearsay only as far as three times its bytes | A reply of four names would pay for less than one, and healing lives on those |
| One name for each address, or host | A victim has 65,000 ports and its subnet more addresses, while a lab may share one |
| Let the link call few ids at a silent host | Whoever can name a lookup's origin could keep a node from ever calling a newcomer there |

## Strangers

Cookies only prove an address, and one host has 65,000 ports. Blaming whole hosts would shut out all who share a NAT with the flood. So hellos bear a MAC under a secret in
every credential, in place of the network's tag. The authority's public key would not do, since its server shows that to anybody.
Measured on loopback from one port, 66 Mbit/s of forgeries take 23% of a core and 222 Mbit/s take 69%; a member's first contact takes 2.1 ms with either or neither.
A member, even a revoked one, has the secret, and meets the cookies as before.

## Members' handshakes

Truly signed hellos were not counted at all. Now a member has 256 a second at most, and only one that bears its signature counts against it. Counting by address would punish all behind a NAT,
and a member has any number of ports. Measured on loopback, with 40,000 hellos in under 3 s: the node answered 13,340 and ten first contacts took up to 1.9 s; now it answers 767, and they take up to 26 ms.
A member that was called could likewise send welcomes with false signatures for six seconds, each checked. Now four are.

## Reports

A source learns its uplink's rate from readers. A gauge for each reader would have ended the lie, and also the memory that spares each transfer its slow start.
Trouble on the uplink reaches all readers, so bad news now needs a second witness. Simulated, 2 MB take 188 ms alone; beside a liar 366 (before: 2,090), and after it 189 (493).
Turns are dealt by member, since 128 streams used to get 128 turns.

Our first version also gave each new reader the gauge's full headroom back. That made a get from a slow source take 654 ms in place of 398, so only the peak is restored.
A liar can thus still slow the very first get from a fresh holder, from 260 to 360 ms.

The opposite lie, that all is well, has [a page of its own](hogs.md).
