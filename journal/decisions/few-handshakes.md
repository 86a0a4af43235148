# Who shakes hands, and what makes it cheaper

**The problem.** Among 60,000 real nodes the fleet made 2.5 handshakes for each get. Answering hellos took 22% of a lab's processor time, and 42% after every lab had restarted ([measured](../runs/where-the-time-goes.md), at 51aabf68).

## Which calls cause them

Simulated once: `rehearse large-campuses`, 2,400 nodes with 120, 60 and 60 labs, with a count at each new call.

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
- **The runs show a laptop's first minute.** One that stays 25 minutes on average, with a get every 2 s, meets a home on 0.15 of its gets if the campus has 123 labs, and on 0.72 if it has 1,200. In its first 35 gets those are 0.87 and 0.99 (modelled).
