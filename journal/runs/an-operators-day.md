# An operator's day: each promise, run

An independent pass over health, losses, `ok-to-stop` and installing. All is measured on real processes unless it says simulated.

## 200 nodes

`go test ./cmd/driftwood -run LargeFleet -labs 200 -timeout 40m`: eight campuses and 1,000 blobs, on a busy machine.

| Commit | Health equals the disks: campus off; holders wiped | Of 1,000 sets, fatal ones allowed | Allowed, of those that leave three copies | Patch night, in 8 waves of whole campuses |
|---|---|---|---|---|
| b00934b3, 80 nodes | 24 s; 21 s | 0 of 288 | 227 of 228 | 0 of 11,042 calls failed, but the plan took 53 s to come down to 8 |
| a343f126 | 28 s; 20 s | 0 of 244 | 399 of 400 | **Failed:** the fourth wave waited [over two minutes](../decisions/the-pace-of-a-patch-night.md) |
| As 2f254c42 | 29 s; 21 s | 0 of 239 | 394 of 394 | 0 of 7,552 failed; no vouch |
| As 4b4b5e66 | 25 s; 21 s | 0 of 267 | 388 of 388 | 0 of 11,566 failed; no vouch |
| fb4abc57 | 26 s; 21 s | 0 of 237 | 389 of 390 | 0 of 11,850 failed; no vouch |
| eea4b18e | 26 s; 20 s | 0 of 253 | 399 of 399 | 0 of 12,134 failed; no vouch |
| c5b17c83 | 26 s; 21 s | **Failed: 9 of 261, by a stale judge** (below) | 216 of 216 | 0 of 11,522 failed; no vouch |
| e272f9dc, the sets alone, with the new judge | | 0 of 263 | 396 of 396 | |

"As" marks a run of that change before it was rebased.

**The nine.** The test read the disks once, and judged 70 s of questions by that reading. In that run it came under a second after the last put, and a fourth copy follows its put by 0.5 to 5 s. So a set with a new blob's first three holders counted as fatal long after it had ceased to be.
The run's own figures fit that: 281 sets were said to leave two copies, against about 100 in other runs. But it kept no record of the nine, so **the cause is inferred**, and the run with the new judge had no blob with three copies.
We therefore asked directly, on 40 real nodes at e272f9dc: just after each of 150 puts, about the three holders on its receipt, reading the disks after each answer. All 165 answers at which no other copy existed were "unsafe", and each of the 10 yeses had one.
The test now reads the disks before every question. Its limits are unchanged.

## The rest

| Command | Commit | Result |
|---|---|---|
| `driftwood-sim trial health --nodes 6000 --always-on 10 --blobs 2000 --seed 71` | As e3aafcd8 | Simulated: right within 22 to 28 s. While all ask, upkeep is at most 1,079 B/s, and health itself 4,614. **The cold start, before anybody asks, takes 15,841.** |
| The same, with `--seed 73` | c5b17c83 | Simulated: right within 22 to 26 s. While all ask, upkeep is at most 1,127 B/s, and health itself 4,555. **The cold start takes 15,972.** |
| `go test ./internal/storage -run HealthCostsNoMore` | As e3aafcd8 | 20,000 blobs and 1,000 askers cost within a tenth of 500 and one. |
| `go test ./internal/gateway/ui` | 2496a628 | The light is not green while puts are refused or the node is alone, on a phone too. |
| The four outside cases: a second address, the unit, a stick, a full disk | 2496a628 | Pass. |
| `make dist`; `go test ./deploy` | 9b354da3; 2496a628 | Six programs and two packages; the packaged program puts and gets. |
| `promtool test rules`; `docker-compose config` | 9b354da3 | Pass. **The image was neither built nor run.** |
| `driftwood-sim trial outages --nodes 70 --always-on 50 --blobs 50`, seeds 1 to 3 | 2496a628 | Simulated: no fatal set allowed. **Upkeep reaches 5,592, 5,217 and 4,945 B/s in the patch night.** |

That trial came with an allowance of 6,500 B/s (609dc446). The system is at fault, and not the test: the waves are a minute apart, and the bytes are the lists and records of a single campus's reboot. This pass did not mend it. At c5b17c83 the three seeds give **4,997, 5,207 and 5,711**, and still allow no fatal set.

## Found by hand, and mended

- With one file's holders wiped among twelve, `publish` was silent for the 100 s that we gave it, since naming waited for a write-off. It now says why after 10 s.
- `authority lost` listed a course's own notes with no course, and the guide said to take such keys down. For the claim to a name, that loses the name for good. Notes are now named, and a claim has a warning.
- A browser was told to wait for a lost file. It is now told whom to ask.
- With three keepers, stopping one was called safe with no word that puts would stop. A misspelt campus got no list of the real ones.
- The page did not give versions by campus, and could count fewer machines than keepers.

A second pass, before v0.3.0, found [a false "All is well"](../bugs/all-is-well-after-every-reboot.md) and [a yes for two campuses](../bugs/the-last-of-two-campuses.md).

A lost note that has been superseded, such as an old drawer, keeps `health` failing until its key is taken down. `authority lost` now says so.
