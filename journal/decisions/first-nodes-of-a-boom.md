# The first nodes of a boom

**The problem.** When thousands start within seconds, the first few nodes pass 5,000 B/s, and the more the larger the fleet. **They still do.** The changes below take off 6 to 16%.

All figures are simulated, in B/s over the first minute, on one seed unless two are given. [The patch](first-nodes-of-a-boom.patch) has every option behind a switch, and [the census](less-said-in-a-failure-census.patch) books each node's bytes by kind and by time.

## Where the bytes go

The worst node of `first-day` with 3,000 nodes took 7,873. All of the worst 25 were keepers, and no other node took over 4,320.

| | B/s |
|---|---|
| 107 strangers on their way to their places, of whom one in seven was a true neighbour | 1,520 |
| 561 taps, since it was in everybody's samples | 710 |
| Orders, which each of those strangers compares with it two or three times | 630 |
| As a keeper: the view, lists for others, and reports | 2,200 |

Over a third is spent in the first two seconds. A join address with 300 newcomers a minute, as in the lab, adds 840 for their enquiries.

## The options

| Option | The worst node among 3,000 | Among 9,000: the worst; the mean of the worst ten | |
|---|---|---|---|
| As it was | 7,873 | 10,793; 8,910 | |
| **A boom's shuffles pass on the freshest samples** | 6,581 | 8,987; 7,980 | Chosen |
| **And a node that 24 strangers have just called is named to no newcomer as a step** | 6,235 | 9,208; 7,460 | Chosen |
| And it refuses routine taps | 6,623 | | No gain, and the ring took 7 s for 2.5 |
| The same after three strangers | 12,932 | | Nobody got fingers, all took the fleet for small, and 300 labs kept at once |
| The two chosen, and newcomers ask the way by taps, and call only their neighbours | 6,012 | 10,095; 7,650 | Ring handshakes halve, but the account gives the room to other work |
| Keepers are neither steps nor samples | 7,551 | | No gain |
| The two chosen, that, and keepers meet no far neighbour | 5,898 | | The ring took 5.5 s for 2.5 |
| A newcomer tries its other join addresses only after the boom | | | Their enquiries halve, 400 B/s, but the worst of 2,400 nodes was no better on two seeds, and two rings would merge later |
| The population is judged by the nearest neighbours for the whole boom | | | No gain on two seeds |

The fleet of 9,000 starts as the lab's does, on 200 hosts with four join addresses each. Its ring was right 7 s after the last start, before and after.

**As merged, both changes apply only once a node takes the fleet for large,** so that small fleets behave just as before. That gives some of the gain back:

| The worst node | Before | As merged |
|---|---|---|
| `first-day` with 3,000, on two seeds | 7,873; 7,259 | 6,630; 6,811 |
| … the ring is right, seconds after the last start | 2; 4.5 | 3.5; 4 |
| 3,000 that start as the lab's do | 9,148 | 8,337 |
| 9,000 likewise | 10,793 | 10,162 |

Without that condition three stories in small fleets missed their limits on their own seeds. Two of them miss as often on other seeds without the changes.

**We had expected the walk by taps to decide it.** But a node grants routine work until it has spent 105 KB, whatever is still to come, so a saving in the first seconds is spent at once.

## Two runs with the changes, at 134a4043

- **The overlay alone, 60,000 nodes that all start at once** (`driftwood-sim --nodes 60000 --scenario cold-start`, simulated): one ring after 3.75 rounds. The worst minute took **9,292** on a keeper, and 4,258 on any other node.
  [An earlier run](meetings.md) had 5,509. We did not trace that, and do not know which commit raised it. With 6,000 nodes it is 5,836, against 5,552 at b0df8154. 600,000 nodes need over 63 GB and some core-hours, and were not run.
- **The lab's `churn` with 2,000 processes** (measured once, on a quiet host of 32 cores, with `--dense` and data in memory): all 147,159 gets were in time, and no answer was wrong.
  But only 1,270 nodes had started when the boot's 80 s ended, so the ring failed its check there, and the boot ran on into the churn. The worst node took 5,556 in the boot, **8,887** under churn, and 3,507 in the calm after it. [The lab's issuing paces the start](../runs/the-lab-starts-nodes-one-at-a-time.md). The peak was not traced.

## What is left

The load still grows with the fleet's logarithm: a node meets new neighbours at each doubling, and all doublings fall into one minute. And the same few machines are the join addresses, the first keepers and the rosters' roots.

- **Among 6,000 real nodes the worst took 8,701 before these changes.** The second and third to start had spent 205 and 243 KB by their fifth second, since every join address knew only them, and named them to every newcomer. Nobody takes the fleet for large by then.
- **The first draw makes 50 to 110 keepers, where it aims at 24,** since it goes by estimates from when the ring was small. Each then meets a full view.
- **Nodes that do not yet see a large fleet ask a keeper for its list,** 20 to 30 at each of the first ones.
- The next thing to try is for the first keepers to be drawn some seconds later, among labs that are no join address. Only the founder would keep until then.
