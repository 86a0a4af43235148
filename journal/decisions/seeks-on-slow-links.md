# Where a seek's time goes on a slow link

**The problem.** With [verified ranges](verified-ranges.md), the slowest of 16 seeks took 3.9 s at 1 Mbit/s and 3.4 s at 4, against targets of 2.9 and 2.3. Nobody had traced them.

## The trace

We logged each get, offer and piece of real nodes, and their windows ten times a second. The rig is that of verified ranges: students are 80 ms from their campus, behind a buffer of 300 ms.

| A seek that needs 175 KB at 1 Mbit/s | Seconds | nginx too? |
|---|---|---|
| The bytes, with their headers | 1.50 | Yes |
| Two round trips: the offer and the pull, or TCP's handshake and the request | 0.2 | Yes |
| What was still on its way for the abandoned range | 0.2 | Less |
| The rest of the first and the last step, on average | 0.26 | No |
| The part's proof, 2 to 4 KB | 0.02 | No |
| The lookup of the course's name, which fills the link | 0.1, and up to 0.5 among 128 labs | No |
| The manifests, which are remembered | 0 | |
| **A flood,** in a node's first few seeks | 0.3 to 1.5 | No |

So the usual seek was near what this design can do, and the slow ones were floods. Those had four causes.

- **The first guess came back.** A rate that one source alone has shown may be that source's, so it is forgotten for the next. The second seek therefore asked a link of 100 datagrams a second for 440 at once.
- **Two windows shared one link.** The own campus has a window of its own, which starts at 100 Mbit/s. At home that doubled the floods, and the two did not take turns.
- **Sources overtook each other.** With one source a flood costs little, since the buffer keeps the first pieces. With three, each loses most of its own, and no piece is whole for a second.
- **The next part took half the link** from the one that was playing, and so did the range that ffmpeg keeps open during a seek.

## What changed

All but the second apply only to transfers that are played as they come.

| Change | What it gains by itself |
|---|---|
| A played transfer keeps the rate that was last measured | The second seek loses at most 5 datagrams, and lost up to 279 (simulated) |
| A laptop that is 20 ms from its campus has one window | The same, and up to 93 (simulated) |
| Those two together | The worst seek fell from 3.80 to 2.54 s at 1 Mbit/s. At 4 it stayed at 2.2 (measured, one run each) |
| A later transfer waits for an earlier one while the link is full, and starts at what is carried | At most one step of the next part comes early, where up to seven did (simulated) |
| For 0.7 s one source has a new transfer to itself | A new node's first start at 1 Mbit/s has a p95 of 4.5 s for 4.9. **Behind a first source of 1 Mbit/s it costs 0.2 s** (simulated) |
| A player's requests after its redirect go by a recent lookup | One lookup for a lecture, where the start made two and each seek one |
| The manifests are fetched during that lookup, from the edition that was last served, or that the first keeper names | Among about 100 labs, a later start at 100 Mbit/s had a median of 0.7 s for 1.2 (measured, one run each, the second in a fleet that had settled) |

A seek may thus outlast a withdrawal by five minutes, if the node has not heard of it. So does a lecture that simply plays on. Such answers never say `Driftwood-Confirmed: true`, and takedowns apply at once.

## Wrong guesses

The first three are simulated, with three sources at 1 Mbit/s. Figures are the median and the p95 of a start, over its floor. They were 1.22 and 1.43.

- *Further sources should start with small windows.* It was slower than one source alone by a quarter to two fifths. Each then holds an early piece, and brings it slowly.
- *The source with the earliest piece should have the link.* 1.31 and 1.62.
- *One source should keep the transfer for two seconds.* 1.11 and 1.28, but a slow first source then cost a seek 3.2 s for 1.0. With 0.5 s the p95 is 1.36, and with 0.7 s it is 1.31.
- *mpv shows whether a seek survives a gap in the Wi-Fi.* It did so before the fix too. VLC did not, and still did not after the first fix: it sends no `Icy-MetaData`.

## Not built

- **Smaller steps.** 15 KiB would save 0.13 s at 1 Mbit/s, and double the proofs (reckoned).
- **A shorter queue.** It would save 0.15 s, and lose the link to any TCP download in the same home (reckoned).
- **Proofs for files of up to 4 MiB.** Such a file still comes whole, so at 1 Mbit/s a clip waits for up to 35 s, and at 4 Mbit/s for 9 (reckoned). That is under a minute of a lecture, or eight of speech, so it matters for clips and not for lectures.
  A manifest around it would end the rule that a small file's key is its sum, which the manual promises and takedowns rely on, and v0.3.1 could no longer read it. A proof in its folder's entry would shut v0.3.1 out of the whole folder.

[The runs in turn with v0.3.1](../runs/lectures-in-turn.md) have the outcome.
