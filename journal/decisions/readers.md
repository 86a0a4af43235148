# What one reader can do to others

This is an independent review, by somebody who had written none of the code. The question: with only the right to read, and a modified program, what can one member
do to others' data and answers? It went through every message that a reader can send or answer. The findings were made by reading. Each mended one has a test that fails without its fix.
No way was found to lose a blob, change one, or cause a 404. Several were found to stop or starve a node.

## Found

| Layer | What a reader could do | What was done |
|---|---|---|
| Link | Become another node's address. An earlier review had found this. | [relays.md](relays.md) |
| Reachability | As a helper it knows the test's nonce, so it could send a probe that named any address. The node took that for its own, and asked for its lookups' answers there. | The link must count the address as its own. |
| Reachability | A guest's firewall lets in what its helper sends from the usual port. So a helper could make a guest believe that it could be dialled, and wait for answers that never came. | A guest that passes repeats the test with a keeper. A newcomer knows none yet, so a member does that once a lookup goes unanswered. Always asking keepers would have cost each about 470 B/s, by calculation. |
| Gossip, orders | Every request is charged to the node's ceiling on maintenance, so 4 KB/s would have left nothing for heartbeats and reports. | A share for each reader, in the mux. |
| Storage calls | A frame of 7 bytes draws a remembered reply again, and a list of notes with proofs is 20 KB. None of that is paced like bodies. | The same. |
| Orders | One new order in each page made a node ask nobody else, and stay deaf to storage: a quarter of a second for each order that it lacked. | Only a page that is half new counts as a download. |
| Orders | A claim to have news draws an ask, and a forged page a signature check, once in each round trip. | After a forgery that member is not asked for two seconds. |
| Lookups | Name a keeper as a query's origin, at a dead address. The owner's answer failed, and it then passed that keeper over as silent, for up to a minute. | An answer's failure says nothing of its origin. |
| Gossip, lookups | Answer late, or with a false stamp, until the time-out for its whole campus was a second, at any node. | One reader raises an estimate once in ten seconds. |
| Lookups | Send a neighbour queries for its own id, and leave them unanswered. The repeats used up the budget for extra work, and the neighbour's own gets could then not hedge. | Work for others has a budget of its own. |
| Puts, repair | As the owner of a partition's start, list real keepers of one campus under false labels, and so choose where all three copies went. | A reader's list is confirmed by a keeper before copies are sent. |
| Bodies | Have a holder hash without end. An earlier review had found this. | See below. |
| Enrolment | Renew without end. Each renewal adds a line to the authority's record, on the disk that a revocation must be written to. | Ten a minute. |

**The shares are in the mux** and not in each protocol, so that a new message cannot forget them. The mux measures what a message costs while it is handled.
It remembers only the eight readers that are furthest ahead, since a table of all would be too large for 60,000 simulated nodes.

**Hashing.** There were three options. Keeping an opened body for a while fails against a reader that cycles through more blobs than fit. Not hashing at the source would be fastest,
but then one rotten copy spoils a transfer from several. So the reader is charged for what it opens and does not use. It is made to wait and is not refused, because an honest reader
also opens a body at every holder, and one that waits at a far holder just takes the bytes from the near one. Measured with the review's attack on real processes: at 216 KB/s the holder used 0.21 of a core,
where it had used both of its two, and all 20 puts succeeded.

## Tried in vain

| Layer | Idea | Why it fails |
|---|---|---|
| Link | Take a session id that another is about to use | It is the start of a fresh random share, and only the callee sees it. |
| | Push others' sessions out, or raise the floor for everybody's hellos | A member has 128 sessions, and its own later ones inherit its stamps. |
| | Bounce another's data, or replay a hello that it was sent | A bounce must open under the session's key. A hello names its callee and the address dialled. |
| | Use up the bare hellos that an address may be sent | It would have to make the victim send secret messages to invented ids. Only a false list of keepers does, for one get. |
| | Refuse a newcomer three times, so that it gives up and exits | The newcomer must also have no ring and remember nobody two seconds later. Any welcome clears the count. |
| Mux | Put a storage message in a hello, from an unproved address | Only gossip is taken from a hello. |
| Overlay | Say that a live peer has left, or is at another address | The first only makes the node ask. The second displaces nothing, and now reaches nobody. |
| | Say that it is a guest, or a clone, to remove an entry | A header speaks only for its sender, and only the same credential can answer a clone's ask. |
| | Deny a member its probes, to make it a guest | That takes two helpers, and any one probe that arrives ends it. |
| | Advertise a victim's address | It misplaces only its own id, and is then dropped as silent. |
| Lookups | Answer a lookup that it was not sent | The id has 64 random bits and travels encrypted. |
| | List far keepers, or none, to get a 404 | Voters name the keepers that they know, and only keepers on their own lists count. |
| Orders | Say "I have nothing more" first, to hide a revocation | A node waits for three partners, or half a second. |
| | Alter an order's signature, to get a second order | Ed25519 in Go refuses any but the canonical form. |
| Storage calls | Answer as a keeper, or ask what only keepers may | The certificate's right is checked on both. |
| | Show a keeper a stamp from its future, so that it thinks its disk is old | Stamps bear a MAC under a secret of that disk. |
| | Fill the table of calls, or of witnesses | One member gets an eighth of the first, and readers' stamps are not kept. |
| | Have sound copies dropped | *Suspect* only has the holder hash its own copy, within a quota. |
| Bodies | As a source of a hot blob: wrong bytes, a false size, a drip | It is convicted by its first wrong chunk. The smaller size is tried first. A fetch under 16 KB/s ends after 3 s. |
| | Push others' tickets or uploads out | Each member has a sixteenth of the first and a quarter of the second, and the greediest yields. |
| Enrolment | Renew with more rights, or after a revocation | The terms come from the authority's own record. |
| | Point newcomers at a victim | One address is named 40 times a minute. |

Two smaller things were found and left, since each only costs time. A false list of keepers, or a false answer to a search for a holder, has the asker pass those machines over
for two seconds, and for up to a minute if it is repeated. A reader's gossip can keep a node's own from going faster than one round.
All that is left is in [security.md](../../docs/design/security.md#out-of-scope).
