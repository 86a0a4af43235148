# What a failing get asked for, and what bounds it now

**Problem.** When every lab restarted among [60,000 nodes](../runs/where-the-time-goes.md), a laptop sent 27 times its usual storage messages. And an overloaded fleet served under 1% of its gets
and stayed so, where v0.3.0 had served up to 81%. [The request layer](request-layer.md) was meant to have one budget for all such work.

Real figures are of one run each, on three cores of a machine that was full of other work, in a network namespace. The nodes counted each kind of frame into one shared file.
Counts are good to perhaps a fifth. Shares of gets in time vary by a factor of two between runs of one build.

## What the messages were

560 nodes on two campuses, a fifth of them labs, at half a get a second. The cores are about three quarters busy in the calm. Frames for each node and second, measured:

| | Calm | The restart's second 10 s | 50 s after it | The same, with only the first three changes below |
|---|---|---|---|---|
| `Hail`: is this home there? | 1.1 | 8.6 | **9.6** | under 0.6 |
| `Stock`: has any lab of my campus a copy? | under 0.3 | **9.7** | 2.8 | 0.8 |
| `Ask` and `Want` | 4.1 | 9.4 | 5.3 | 4.2 |
| All datagrams | 18 | 42 | 34 | 23 |
| Gets answered | 96% | 5% | 2% | 7% |

All that was added for campuses had gone round the budget, since a near call's repeats were free and a fan-out was no "failover".
`Stock` went to up to 256 labs, four times each, and a silent lab was asked again by the next get. That campus had 67 labs. The largest of the 60,000 had 1,200, so one such get in twenty is enough for the 27 times (reckoned).

**The loop.** A late home is taken for dead. Its reader hails all eleven homes, the one that answers hails all the better ones, and both ask every lab. The labs get later still.
A reply that came after its call had ended was thrown away with the lag that it told of, and laptops that stood in as homes told of none. So most callers never learnt that the labs were only slow.
On shared cores a second loop joins it: a lab gets no more than a laptop's share of the processor, so whatever the laptops do in vain is taken from the labs. They had 0.4 of three cores, and answered three requests in four with "too late".

**We did not bisect.** The counts named the calls. `Stock` came after v0.3.0, with 6120939e and deeedfa4.

## The changes

| Change | What it gains by itself |
|---|---|
| An inquiry asks the key's homes and known followers, and the other labs only once one of those has answered. For a body only a lab goes on to them, in an order of its own, and pays from the budget. | `Stock` 2.6 to 1.1 (simulated restart, 500 nodes, with the next two) |
| Hails for a live home, a home's probes and a near call's later repeats are paid from the budget. `Hail` and `Stock` are sent twice, not four times. If all of a key's keepers cannot be afforded, the first eight are asked. | `Hail` as in the table |
| A request is not repeated within three times the lag, and a call's waits and a get's turn to more holders are that much longer. A late reply's lag counts. | Not measured apart |
| Four calls in a row that no keeper answers are an *outage*. Second opinions, surveys and paid repeats then stop, until one answers or for ten seconds. | Lookups and second opinions fell from 7.1 to under 1 (measured, but with half as many labs) |
| Only keepers tell their lag. | Nothing that showed by itself in a flood |

Together: with all 56 labs of a simulated network down, a get takes 38 datagrams of asking where it took 93 (`TestAGetCostsLittleWhileEveryLabIsDown`).
Among 2,400 real nodes on an overloaded host, an early form of this kept the datagrams under 84,000 a second through the restart, where 51aabf68 had 275,000 on another host.

**What failed.** With hails always under the budget, a reader whose campus had one home left did not find it (`TestTheLastLiveHomeIsFoundInTime`). They are now free unless the node is in trouble.
At first an outage also stopped quorum reads, and each further miss prolonged it. A laptop whose known keepers were all dead then never looked for others (`TestAKeeperThatHasCapturedALaptopCannotProveAKeyAbsent`).
We had also guessed that the budget alone would end the collapse. It cut the datagrams by a third, and the fleet stayed down.

**Not built.** Refusing a get after one silent holder in an outage: where nine labs in ten have closed, that is when a get must look hardest.

## What is left

- **That the collapse is over is not shown.** With a tenth of the 560 as labs, and before searches were shed, 14% of the gets in reach were in time in the half minute of the restart, and 48% in the next.
  So that fleet was recovering, but slowly. The old code was not run with that share of labs, nor the final code at all.
- **A restart still doubles the datagrams** for some seconds (simulated: 12 times the calm's in the worst two, where it was 15). A node's first failing get spends the budget's whole burst, and the rest is the ring's and the roster's.
- **A split is as dear as it was** where campuses have under 40 labs (simulated: 22 datagrams a second for 23). The ring, the keepers' views and repair make it so.
- **Looking for a follower's notes is outside the budget,** since nobody else knows them. It waits for a home's answer, and then still asks up to 256 labs a minute. A mark in the roster would end that.
- On a campus of more than about 40 labs, a home that has just restarted may miss a follower in its first searches. The follower's notices mend that, as before.
