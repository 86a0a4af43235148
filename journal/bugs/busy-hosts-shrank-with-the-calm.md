# The hosts of `busy-hosts` shrank with the calm

The small trial passed its bounds in three phases. It sizes its hosts to be 70% busy in the calm, so each saving there shrinks them under the same failures.
Percent of gets in time, simulated, among 70 nodes on seeds 1 to 4:

| Code | Thousandths of a core a node | A fifth lost | It returns | A split | Healed |
|---|---|---|---|---|---|
| The bounds | | 60 | 55 | 58 | 58 |
| cf50dd8 | 2.42 to 2.55, by its calm | 87, 80, 92, 80 | 80, 63, 89, 65 | 89, 76, 85, 76 | 79, 79, 76, 81 |
| 487cb69d | 2.06 to 2.13, by its calm | 81, 85, 83, 81 | 67, 82, 86, 77 | 79, **55**, 76, 69 | 72, 71, 88, 74 |
| 0cdb9129 | 1.96 to 2.06, by its calm | 62, 75, 88, 77 | **50**, 82, 86, 79 | **57.8**, 60, 69, **55** | **57.5**, 73, 82, 68 |
| cf50dd8 | 2.18 | 67, 82, 81, 74 | 60, 61, 80, 60 | **53**, 76, 71, 61 | **51**, 70, **54**, 71 |
| 487cb69d | 2.18 | 82, 93, 88, 85 | 71, 83, 83, 80 | 81, 67, 80, 80 | 82, 69, 84, 77 |
| 0cdb9129 | 2.18 | 81, 93, 81, 87 | 68, 86, 85, 83 | 81, 84, 62, 84 | 77, 82, 74, 78 |
| 0cdb9129 | 2.42 | 92, 91, 94, 91 | 87, 89, 89, 81 | 96, 89, 85, 90 | 93, 77, 88, 88 |

On equal hosts no regression shows. So the test now has the fixed 2.18 of the other overloads, with the same bounds and seed. That is less than it had at the last release, whose code fails it on two seeds.
It is more than the calm would now give it. The command still sizes its hosts by the calm.

What remains true is that failures have not become as much cheaper as the calm. A host that is 70% busy today fares worse in them than one that was 70% busy before.

## So did the uplinks

`TestOneRingWithinFortyRoundsOfAHealBehindBusyUplinks` allows four late seeds of 16, and had twelve at bd7dda1d. Homes and a quieter calm had shrunk its uplinks by two fifths.

| Code | All ten uplinks, in B/s | Late seeds of 16 |
|---|---|---|
| cf50dd8 | 49,100 to 66,400 by its calm, and 57,300 in the mean | 2 |
| 2f349b79 | 25,400 to 41,700 by its calm, and 34,400 in the mean | 10 |
| 79e63034 | 57,000 | 3 |

The test now has the fixed 57,000, with the same bound and seeds. Both programs go on offering such links about three times what they carry: upkeep keeps to its account, and does not yield to loss.
The narrower uplinks are played too, by `TestOneRingWithinFortyRoundsOfAHealBehindUplinksThatTheCalmKeepsBusy`, as a known issue.
