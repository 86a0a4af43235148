# Which calls an overloaded node turns away

At twice the load that the machines could take, 40 real nodes did 29% of their best, and 63 answers came later than the contract allows.
[The first door](overload.md#a-door) stayed open until a get had failed, and then allowed one search at a time until its gauges fell. So it swung between
all and next to nothing. We replaced it. **A node now refuses a share of new calls that grows with the lag**, here or at the keepers.
[The manual](../../docs/design/overload.md#the-model) has the rule. The ramps below have [since been changed](gets-are-refused-last.md).

All real runs were on cores of a machine that was busy with other work. One build's best varied from 650 to 950 gets a second on a core, and one build
served 742 under overload in one run and 468 in the next. So only large differences mean anything, and the simulator has the finer ones.

## Five doors

Real: 40 nodes and the lab on one core, a shortened `twice` that offers about 2,000 gets a second. Simulated: `trial floods --nodes 500`, which offers 980 where about 450 can be served.
The figures are gets in time, each second.

| Door | Real | Answers over 11 s | Simulated |
|---|---|---|---|
| The first door | 547 | 0 (63 in the longer run) | 371 |
| Refuse while congested, if the oldest search is 200 or 300 ms old (after CoDel) | 477 | 916 | 262 |
| A window of searches that may fall below one, steered by their delay (after Swift) | 466 | 715 | 354 |
| A share that grows with the time of replies, from 200 to 500 ms | 567 | 2 | 459 |
| **A share that grows with this machine's lag** (RED), from 60 to 200 ms | **690** | **0** | **461** |
| For comparison: always two searches at a time | 579, 590 | 0 | |

We had expected the window to win, since it needs no gauge and paces itself. But a search tells of its delay only when it ends, and by then the backlog is seconds long.
The time of replies does nearly as well as lag, but also grows with distance and with Wi-Fi's buffers, where refusing is wrong. Lag does not.
The rivals are in the commit "admission: build rival doors, to be measured against each other", and the next one removes them.

## The keepers' lag

In the lab all nodes share processors. On a campus the keepers are overloaded while their clients are idle. We gave each simulated laptop a processor of its own (400 nodes; the best is 350 a second):

| A node goes by | Under four times the gets | 10 s after |
|---|---|---|
| The first door | 76 | 35% in time |
| Its own lag | 95 | 47% |
| And the share of its searches that were late | 94, 98 | 52%, 57% |
| The mean of its own lag and the keepers', from 100 to 240 ms | 61 | 58% |
| **The larger of its own lag and the keepers'** (as in DAGOR) | **360** | **100%** |

A keeper's word costs no byte: it takes the place of the part's number in a frame that is whole. One keeper gives at most two of the seven samples, so it cannot close a door by lying.

The last row had its onset at 80 ms. At 150 it fell to 206, and did not recover: a median of seven rises too slowly when each turn of the processor takes twice as long as the last,
and once requests go stale no reply carries the news. So a keeper also tells of two long waits in a row. With 300 nodes, whose last step served 231, that gave 300 a second.
Serving stale requests in place of that gave 44.

## The limits

- **The ramp must be low.** From 100 to 300 ms one real run had 256 late answers. With the mean of the two lags, three runs fell to 123-195 gets a second: once calls are slow, clients
  open a connection for each, and refusing alone fills the processor. From 40 to 120 ms it served 615 against 694, because a longer queue makes for fewer wake-ups.
- **But it must be long.** From 80 to 200 ms, `floods` with 70 nodes did 82% of its best in the mean of eight seeds, and failed on half of them. We guessed that the onset was too
  high, and then that the ramp was. Onsets from 90 to 250 ms gave 80 to 87%, and ramps of 60 to 150, 40 to 120 and 30 to 90 ms gave 82 to 84%. The cause was the ramp's steepness: the median is
  most of a second old, so the door swung. From 50 to 280 ms it does 93%, and from 50 to 250, which ends at the onset and is the ramp now, 92%. Both pass on all eight. With 300 nodes the last does 89%, where the old one did 75%. Faster samples gave a few points more, and were left out.
- **The onset must be high,** or a machine that is merely busy refuses calls. So nothing is refused before 250 ms, and only then do the lower ramps apply.
  With 150 ms, `busy-hosts` had 95.3 to 99.3% of gets in time when a fifth was lost, where the first door had 99.97 and 99.99%. With 250 it has 99.92%, in one run.
  The price is a deeper backlog when a flood comes all at once: `floods` serves 324 a second, which is 84% of its best step, in place of 404 to 435.
- **A median, not a mean.** In a mean of four samples, one pause would have refused half the gets.
- **Samples fade.** At first they expired together after 3 s, and one new sample brought the six old ones back. Capped at the top of the ramp, they never held the door shut, and the idle laptops served 240, not 360.
- **A node's own samples have no cap.** With one, a process that ran only every two seconds saw its median fade to 50 ms, and let everybody in: a full `twice` did 55% of its best, with 777 late answers.
  The runs with the mean of two lags had this fault too, so they say less against a high ramp than we first thought.
- **Congested from 100 ms of lag.** From 50 ms, nodes stopped failing over too soon: 96.8% of gets were in time when a fifth was lost, against 98.2% (simulated).
- **Stale requests go before stale replies.** Every message used to be dropped after 500 ms. In one pair of runs, with requests dropped after 300 ms and replies kept for 2 s,
  6 admitted gets failed in place of 282, and 742 a second were served in place of 694. We kept 500 ms for requests, so that a busy machine drops nothing that it did not before.

## What it does

Real processes, with the onset still at 150 ms unless it says otherwise. No answer in these runs was late, and every one had all its gets in time when the grace was over.

| Run | Offered, times the best | Served, of the best |
|---|---|---|
| `twice`, 40 nodes and the lab on two cores | 2.1 | **40%**; the lab was starved, and could not send 4% of the gets |
| The same, shortened | 2.2 | 78% |
| The same, shortened, with the onset at 250 ms | 2.0 | 64% |
| Shortened, the nodes on one core and the lab on another | 3.1 | 100%, but other work spoilt its earlier steps |

On machines that run nothing else it does 81 to 100% of its best at twice the load, and `flood` fails ([figures](../runs/benchmarks.md#after-a-failure)).
`flood` passed with 53 nodes on a core, and with 60 at 2.5 times the gets. Before the cap on a node's own samples was lifted it failed with 60 at 4 times and with 110 at 1.5 times, and those were not run again.

| Gets in reach, in time (`busy-hosts --nodes 500`, simulated) | Calm | A crowd | A fifth lost | It returns | A split | Healed |
|---|---|---|---|---|---|---|
| The first door | 100% | 100% | 99.97% | 81.4% | 73.1% | 58.4% |
| This one, from 150 ms, two runs | 100% | 100% | 99.3%, 95.3% | 93.1%, 90.0% | 86.9%, 80.0% | 63.6%, 57.6% |
| This one, from 250 ms | 100% | 99.99% | 99.92% | 88.8% | not run | not run |

All were run before storage's upkeep was under the ceiling, when it passed the limit severalfold in the last three phases.

## What is left

[A later page](amplifiers.md#the-flood) has why `flood` failed, and the class of calls that was added for it.

- **A refusal is not free.** Among 40 nodes it costs about a fifth of a get, and half of that is the client's. That alone bounds the work at twice the load to about 80% of the best.
  In a larger network a get costs more, and a refusal the same.
- **A flood of puts still costs gets.** On shared processors two thirds of them stay in time (simulated). Where only the keepers are short of processor it is about a quarter,
  and the fleet is not well 10 s later: idle laptops begin a second's worth of puts before any of them hears of the lag.
- **Full uplinks raise no lag,** so nothing is refused for them. Refusing by the share of late searches did not help there (10,380 gets in time against 11,840, simulated).
