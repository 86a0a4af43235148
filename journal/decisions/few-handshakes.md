# Who shakes hands, and what makes it cheaper

**The problem.** Among 60,000 real nodes the fleet made 2.5 handshakes for each get. Answering hellos took 22% of a lab's processor time, and 42% after every lab had restarted ([measured](../runs/where-the-time-goes.md), at 51aabf68).

Later a lab came to [keep its sessions across a restart](sessions-outlive-a-restart.md), which leaves the tickets below nothing to gain there.

## Which calls cause them

Simulated once: `rehearse large-campuses`, 2,400 nodes with 120, 60 and 60 labs, with [a count at each new call](few-handshakes-census.patch). The code is of ee360c5e's time, before extra work had a budget.

| Handshakes for each get | The calm | Every lab restarts |
|---|---|---|
| A laptop asks its home, or the lab that this names | 0.92 | 0.66 |
| A laptop's quorum read, for the 2% of gets that are 404s | 0.63 | 0.86 |
| A laptop or a home asks the campus's other labs for their stock | none | 1.82 |
| A laptop asks the holders itself | none | 0.48 |
| A home meets keepers | 0.09 | |
| All else: puts, lookups, gossip, comparing holders | 0.30 | 1.56 |
| **All calls** | **1.94** | **5.38** |
| The share of the answered ones whose pair had met before | 0.03% | 50% |

- **In a calm no ticket can help.** Sessions last twenty minutes, so nearly every handshake is a first meeting.
- **We had guessed that homes meet strangers.** They are a twentieth. The surprise is the 404: one get in fifty causes a third of the handshakes, and among 6,000 keepers all 48 that it asks are strangers, which is 0.96 for each get (reckoned).
- **A restart's handshakes are mostly of its own making.** Two fifths come from the searches of gets that have found their home silent.
- **A home often names a second stranger.** Among 1,200 nodes, 55% of the readers' first meetings were with a home, 25% with a lab that holds a copy, and 18% with a lender. On three campuses nearly every blob has a copy on each, so forty have fewer of the second kind.
- **The runs show a laptop's first minute.** One that stays 25 minutes on average, with a get every 2 s, meets a home on 0.15 of its gets if the campus has 123 labs, and on 0.72 if it has 1,200. In its first 35 gets those are 0.87 and 0.99 (modelled).

## The options

| Option | Gain | Price | |
|---|---|---|---|
| A faster library | A fifth to a quarter of each handshake's processor time (measured, below) | Every signature would rest on a library that nobody keeps | [Built](few-handshakes-library.patch), and taken back |
| **A certificate is checked once while it has a session** | Half the checks of a repeated hello, and of a caller that meets a restarted peer. Nothing for a first meeting | 16 B a session | Chosen |
| Tickets that both ends derive, and labs save | Half of a restart's handshakes lose their signatures, and 5 to 11% of its upkeep goes (simulated) | Secrets on disk, and a second handshake to keep right | [Built](few-handshakes-tickets.patch), and not chosen |
| Tickets that a lab need not store (RFC 5077) | The laptops' part of that | About 80 B on every welcome of every calm. When all labs restart the callers lose theirs too, so upkeep gains little | Reckoned |
| Only so many homes | 12 in place of 60, 30 and 30 labs: 11% fewer handshakes in the calm, and none fewer in the restart (simulated). 256 in place of 1,200: 0.28 for 0.72 a get (modelled) | The busiest of 256 would send 860 Mbit/s, and four fifths of the labs' caches would lie idle (reckoned) | No |
| A laptop asks through a few labs, which pass the question on | Nearly all of a laptop's meetings with homes | A hop in place of the handshake's round trip, so no time is won. After a restart labs must meet 1,200 homes each. A source would have to take another's word for the reader's address | Reckoned |
| Static Diffie-Hellman keys, as in Noise XX or IK | None: two more agreements take 51 to 64 µs, and the signature and its check that they replace take 48 | New certificates | Reckoned |
| Checking hellos in batches | 38 µs for 67 with sixteen hellos, and nothing with one (measured) | They would wait for each other | No |

No option here removes a round trip, and none makes the handshakes fewer. **Only storage can do that:** by searching less when a home is silent, and by a 404 that does not meet 48 keepers.
A home could gather their votes over its own sessions, if each were signed for the reader's nonce. A keeper would then spend 14 µs for 120, and the rule would stay as it is (reckoned, not built).

### The library

Measured on a busy AMD EPYC: the best of 30 to 40 short runs, on two occasions. Times are in µs.

| | Before | curve25519-voi |
|---|---|---|
| Checking a signature, twice at each end | 44 to 52 | 34 to 37 |
| Signing | 25 | 13 to 14 |
| Making a share | 20 | 10 to 11 |
| The agreement, which stays with CIRCL | 26 to 32 | 41 to 50 |
| `BenchmarkQuestionAndAnswer/standard/first`, both ends, in three alternate rounds: the best | 431, 297, 293 | 273, 229, 235 |
| … and the median | 469, 396, 448 | 317, 260, 292 |

That would be about 5% of a lab's processor time in the calm, and 9% after a restart (reckoned). No fleet was timed.
Remembering certificates adds nothing in that benchmark (283, 256, 234). The profile of the restart has 1.45 checked hellos for each session, so there it should save another tenth of the time on hellos (reckoned).

**The library's last commit is of 2023,** so a flaw in it would get no fix, and that outweighs a twentieth of a lab's time. The patch has tests that compare its shares, signatures and verdicts with the standard library's, on odd points too.
Expanding the authority's key beforehand saved 4 µs, and was left out. The simulator's prices for these operations were not lowered, so that its overloads stay as hard as they were.

### The tickets

The patch follows TLS 1.3's `psk_dhe_ke`. It was made on top of the library's patch, but needs nothing of it. **Nobody but its author has read it.**

- Each handshake's HKDF gives 32 more bytes, which are the ticket's secret. The first 32 are as before, so a calm costs no byte. A lab saves its sessions' tickets every 30 s, with each peer's id and terms. 5,000 would be about 350 KB, so their number is no obstacle.
- A *resume* is a hello with the caller's id and the old session's in place of the certificate, and a MAC in place of the signature. The welcome is cut likewise. Both shares are fresh, and the secret is the salt, so a restored disk repeats no key and a stolen one opens no old traffic.
- Stamps, cookies, proof of address, revocation, lapses and expiry go through the same code as a hello's.
- A resume has the head of data, with a counter that no data has. A node that lacks the ticket bounces it, as 51aabf68's code would, and a full hello follows a round trip later.

| Simulated, one seed each | Without | With |
|---|---|---|
| A question and its answer after both ends have restarted, bytes | about 560 | 253 |
| `rehearse large-campuses --nodes 1200`, the restart: handshakes; resumed; declined | 61,978 | 61,374; 31,128; 1,114 |
| … the worst node's upkeep, B/s | 4,512 | 3,995 |
| … gets in time | 99.24% | 99.08% |
| `trial shocks --nodes 600 --copies 400 --campuses 5`, the restart: the mean lab's handshakes, B/s | 2,114 | 1,472 |
| … the median lab's upkeep; the worst | 7,904; 11,853 | 7,474; 10,841 |

They were not chosen because no promise turns on them yet: every lab is over 5,000 B/s either way, and no get is sooner. **Take them up once a restart's upkeep is within about 600 B/s of its limit.** What is left:

- The real node saves nothing. Its file must be sealed under a key derived from the credential, and tied to the certificate, since a data folder holds no identity today.
- A ticket lets either end pose as the other to it, and a resumed session gives a new ticket, so the chain ends only with the certificate. TLS limits both to a week.
- A resumed session must vouch for no certificate, since its own has no key. The patch sees to that, but has no test of it.
- Only the link's and the mux's tests were run, with the two runs above. No storm, no story and no mixed network was.
