# Keeping a member from becoming another's address

**The problem.** A review sent keeper A a lookup "from B", at a port of the attacker's own, and passed A's hello on to B, unread. The handshake succeeded,
for both ends were genuine. Each then took the attacker's port for the other's proved address, and gossip spread it. The attacker dropped the bodies.
With 87 KB/s and only the right to read, it failed 14 of 20 puts, and revoking it changed nothing, since passing datagrams on takes no credential.

A relay looks just like a NAT: both rewrite addresses. The difference is that a node behind a NAT can find out its outside address from members that it has chosen to call.

| Option | Why not |
|---|---|
| The overlay ignores the source of a message whose *sent-to* hash is not of its own address (the review's trial fix) | The hash has 8 bits. Storage and the tickets would still use the relayed session. And a node's idea of its own address came from one helper, who could be the attacker. |
| Every message names its sender's address | 7 bytes on every message, and a node that is lured to call through the relay still talks through it. |
| Probe each new address before believing it | A round trip more, and the relay passes the probe on too. |
| **The hello signs the address that was dialled, and the callee drops it unless that is its own** | Chosen. No layer above the link changes, and no relayed session ever exists. |

It adds no round trip, 9 bytes to a hello and 8 to a welcome: 3% of a first contact, and nothing afterwards. What took thought is which addresses are a node's own.

| Who is called where | How it knows |
|---|---|
| Most nodes, at an address of their machine or at `--advertise` | From its configuration, renewed when the machine's addresses change. |
| A node whose NAT forwards a port, without `--advertise` | Each welcome says where the caller was seen. It believes a member at a `--join` address, or two keepers that agree. Any one other member could lie. Until then it is a guest. |
| A guest, at a port that its NAT shows to only one peer | That peer has said so, and is believed for its own calls. By lying it can misplace only itself. |
| A founder behind a forwarded port, who has nobody to call | The caller flags a hello to a `--join` address. The operator chose that address, so it is not the attacker's. |

**My wrong guesses.** I first wanted a node with no keeper's word yet to answer anywhere. But every restart would then have been a race that the attacker could enter,
and an address once accepted would have vouched for itself. And a callee whose first reply is too large for an unproved address calls back before it has sent
its welcome, so a guest would not yet have known the port. A bare welcome now goes first. Last, I asked for two keepers in every case. In a new network of machines that are all behind
forwarded ports, each newcomer would then have met only the founder, and stayed a guest for good.

**Checked on real processes.** Under the review's attack none of 132 entries in twelve keepers' views took the attacker's address, and all 20 puts and gets succeeded.
The audit's `behind-nat` passed at 30 nodes and 0.3 of its length, with NATs that rewrite ports, and so did a fleet that restarts three times at new addresses.
A forwarded port without `--advertise` has been tested only at the link.

**What is left.** Whoever is on the path, or has taken over a `--join` address or a node's former outside address, can still relay. So can two keepers together.
A fleet in which every machine is behind a forwarded port needs `--advertise`, or a live `--join` address, to come back from a restart of all.
