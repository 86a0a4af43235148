# Every target of the campus, at full size

Figures are measured at 8f95f414, unless a line says otherwise. Each run of the audit had nine or ten cores, with other work on the rest of its machine ([side-by-side.sh](halls/side-by-side.sh)).
A pair is first reads' p50 / p99 in ms. [The tail of a get](../decisions/the-tail-of-a-get.md) has the changes that led here.

## Whole workloads

All pass.

| Workload | Floor | First reads | Gets in 2 s | Earlier, at ef4c8b74 or just before |
|---|---|---|---|---|
| `afternoon` | 120 / 637 | 129 / 703 | 100% | 131 / 701 |
| cf50dd8, at the same time on other cores | | 130 / 706 | 100% | |
| `lossy` | 120 / 638 | 139 / 713 | 100% | 140 / 706 |
| `behind-nat` | 113 / 646 | 125 / 703 | 100% | 124 / 700 |
| `no-labs` | 156 / 666 | 181 / 792 | 100% | 188 / 838 |
| `eduroam`, three runs | 130 / 661 | 185 / 1,238; 180 / 1,208; 185 / 1,186 | 99.93 to 99.95% | |

`afternoon` is level with cf50dd8, in one pair of runs that were side by side and not in turn. It moves 1.05 bytes for each delivered, against 0.82, and takes 2.6 cores, against 3.4.
cf50dd8 did not play all of `no-labs`. For 160 s it took 194 / 755 over a floor of 157 / 584. For 240 s on eight cores it took 214 / 877, beside 187 / 832 for befeb522. So a small loss in that tail is not ruled out.

## `lecture-hall`

A cell is the p99 and the crossings. All three runs pass, with every get in time.

| | Bell | Morning | Afternoon | Second bell |
|---|---|---|---|---|
| First run | 563, 0.54 | 556, 0.84 | 569, 0.89 | 722, 0.99 |
| libtorrent, straight after | 1,254, 2.48 | 957, 1.12 | 852, 1.50 | 79% in time, 2.32 |
| Second run | 828, 0.78 | 525, 0.84 | 538, 0.88 | 718, 0.87 |
| Third run | 949, 1.03 | 550, 0.82 | 559, 0.89 | 701, 0.83 |

**Crossings are half of libtorrent's only at the bells.** In the other phases half is 0.56 and 0.75, which is under the floor: with four copies on 16 campuses, 12 in 16 of the blobs that are new to a campus
must cross, and headers add 5%. That makes 0.79 (reckoned). Six copies would be needed for the afternoon, and eight for the morning.

## The first bell, with no copy on the campus

The target is a p99 of 1,100 ms, and 1.15 crossings.

| | p99 of each run | Crossings |
|---|---|---|
| One lab | 955, 995, 1,002 | 1.08 |
| Eleven labs | 810, 1,069, 1,090, 1,091 | 1.09 to 1.11 |
| Eleven labs, one change earlier, with tracing, on six cores | 830, 876, 971, **1,358** | 1.08 to 1.14 |

That last change does not touch this case, so with eleven labs the target is met in about seven runs of eight. In earlier builds the second bell now and then had one get of 917 just over 2 s.

## One fresh blob of 2 MB

Every get was in time. The limit of two crossings is for a sound home.

| The home | 150 real laptops, on 32 cores | 499 simulated |
|---|---|---|
| Is sound | 344 / 442, 1.07 | 296 / 594, 1.05 |
| Is killed after 150 ms | 1,160 / 1,586, 2.22 | 509 / 954, 1.12 |
| Sends wrong bytes | 769 / 1,138, 2.13 | 301 / 751, 2.14 |

A killed home had cost 1.19 crossings in [an earlier run](halls.md). The difference was not traced.

## 6,000 simulated nodes

`trial first-reads --nodes 6000 --always-on 10`, at about 383ba3f2.

| | Result | Target |
|---|---|---|
| 2 MB over the floor, at p50 and p99 | 0.91 and 1.21 | 1.25 |
| A class's crossings | 1.05 | 1.15 |
| A get of 1 kB, on average: datagrams and handshakes | 3.4 and 0.04 | 8 and 1 |
| The busiest home over its campus's mean | 2.46 | 3 |

## Beside Cubic

64 MB from three sources, at 3acd16ae, in Mbit/s.

| Round trip, buffer | Cubic | Driftwood |
|---|---|---|
| 10 ms, 50 ms | 50.4 | 45.5 |
| 40 ms, 50 ms | 56.0 | 39.9 |
| 40 ms, 200 ms | 63.1 | 32.8 |
| 40 ms, 5 ms | 17.1 | 20.7 |

## Storms and upkeep

Thirty storms near ddec7f30 and thirty near 35f7148b broke no promise. The first thirty had homes lie 21 times, and serve what was taken down 11 times.

Among 6,000 real nodes (01c1dadf) a lab's roster took 79 B/s in the calm, and 87 under churn. **It does not fit the budget in a mass start:** it took 3,181 B/s at the worst lab of the boot, and 3,719 as a campus came back.

## Harder variants that fail

| Variant, in builds shortly before | Result |
|---|---|
| `lecture-hall+nolabs+40s`, three runs | The morning has 99.7 to 99.8% in time, against 99.9. |
| `bells+wifi+nolabs`, four runs | Two pass. In the others the second bell has 99.88% and 99.4% in time. |
