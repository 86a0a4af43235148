# Who is on the ring: dial-back, and no incarnation numbers

**Problem.** Most laptops cannot be dialled. One that gets into a view answers its neighbours, through the flows that it opened, and is a black hole for everybody else.
The opposite mistake is as bad: a cut that made guests of members would empty the ring.

| Option | Why not |
|---|---|
| Compare the node's own address with what peers see | A firewall that rewrites nothing passes |
| Join at once, and leave if no stranger calls | Pollutes views meanwhile; a quiet or cut-off member looks the same |
| A helper probes from a second port | Passes a NAT that filters by address alone. It is our fallback where there is no third member |
| **A third member probes from a second port, and confirms that it did** | Chosen |

The confirmation is the point. It comes back by a path that works, so "confirmed, and no probe came" is evidence, while silence is none. A newcomer needs three such
rounds of three probes, and a member eight, from two helpers. In simulation a member is ready 0.3 to 0.8 s after its start, and a guest about as soon; retesting every node ten times under 30% loss,
a cut, a one-way cut or total silence makes no guest. A member that moves behind a firewall knows in 4 s, from one byte in every header: a hash of the address that the message was sent to.

A guest keeps only the fifteen far fingers, and its first hop looks up on its behalf, since the owner's answer could not get in. That costs no hop.

**No incarnation numbers.** The design had the higher incarnation win. But a node may come back with an empty disk and a wrong clock, and then has no source for a higher one.
We dropped them: a view holds only what the peer itself last said, and hearsay about a listed peer at most makes us ask it. In simulation a restart at a new address is known to all 52 keepers in under a second.

**A wrong guess: "any message proves life."** It proves that the peer can reach us. Behind a one-way cut, requests kept arriving from peers that could not hear us; each put its sender back in the
view, to be recommended, evicted and announced again. Now only an answer verifies, except for a peer that asks as a neighbour and has not fallen silent before (671f46b).
At 200 keepers that took the busiest node in the cut from 12,400 to 8,200 B/s. The rest is the burst of its first ten seconds.

**What one liar can still do.** It cannot evict, or displace a verified peer, or hold more than 6 of a node's 24 samples directly. But honest nodes pass its inventions on until they are tried,
and its reports make others probe. Many liars together are not defended against (Brahms and SecureCyclon are).
