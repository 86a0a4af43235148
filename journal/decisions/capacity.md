# Does 400 TB fit, and survive?

## The problem

No real test can hold 400 TB for days. And the first design's simulation was too coarse to judge a new placement: it had 87 sampled
blobs on a disk, so the luck of the sample alone made the fullest some 40% fuller than the mean (reckoned).

## Options

- *The whole-node simulator.* It runs every message. Four days of 60,000 nodes are out of reach by five orders of magnitude.
- *The shipped placement and repair, behind a modelled host.* The first design did that, at six minutes a run. But one key stood for 1,500 blobs,
  so every limit of repair had to be scaled. Where stores overflowed it fetched 5 to 31% more than whole nodes did, and we never learnt why.
- **The shipped placement, and repair as a flow of bytes.** Every decision is now a pure function in `placement`, so the model only has to call
  them in the order that repair does. A run takes two minutes of one core, with 1,400 sampled blobs on a disk.

## What is shipped, and what is a model

| Shipped | Modelled |
|---|---|
| Who is stable, who keeps, who is off at night | Views, and what holders know of each other, are exact but a minute old. A node's take seconds, and can be wrong. |
| Weights, ranks, and which store takes what | The catalogue is put at the start, with all four copies. Nothing is put later, so a new machine fills only by repair. |
| Whether a silent holder is asleep, down or out | A copy is a flow of 200 Mbit/s on a lab machine and 50 on a laptop, from the primary alone. A busy target holds up its whole queue. |
| What a blob needs, how urgently, and who acts | A crowded store looks at each copy once an hour. There are no messages, key records, rot or clients. |

Sessions, absences, deaths, campuses and links are those of the first design's simulation, unchanged. One thing differs: the catalogue is put at the busiest hour,
and not at midnight. That matters only where there are no labs, since the laptops that are on at midnight cannot even hold it.

**Nothing compares this model with whole nodes.** The test that did so went with the old repair.

## What it showed (simulated)

[The manual](../../docs/capacity.md) has the tables, and [placement.md](placement.md) the choices that they led to.
The runs with no labs, with 3,000 machines and nights, and with 600 machines had a nudge of 20, where 24 ships.

| 400 TB | First design | Second |
|---|---|---|
| Repair on 6,000 machines, TB a day | 155 | 34 |
| and with a campus destroyed | 212 | 126 |
| The fullest of their disks over the mean, without and with that | 2.8; 2.4 | 1.4; 1.4 |
| The fullest of 3,000, with a campus destroyed | 99.8% | 82% |

## What we missed

- **A campus away for ten minutes moves 4.1% of what it holds**, where we wanted under 1%. With every other machine up it moves nothing. But in this world 2.5% of
  lab machines are away or newly dead at any time, and a blob that has one of those among its holders falls to two live copies. Waiting one hour for a silent machine, and not
  twelve, gives 1.9% and doubles all other repair. After 60 days surplus copies have brought it to 2.2% (600 machines). Only letting two live copies wait would end it.
- **Quiet nights lean on the surplus** that the first two leave behind. On 600 machines, the 100th and 101st nights moved 0.4 and 0.8% of all copies. With no nights at all,
  failures alone move 1.1% in those hours of the first days.
- **3,000 machines are too few if half close at night.** Urgent copies may take a store's last byte, and in the first nights they do.

## Wrong guesses

- *Counting a campus's destruction is the hard test of repair.* It is the easy one: 300 TB of real loss hide the waste. Waiting an hour for a silent machine moved 1.5 times
  what was destroyed with it, and 4.7 times without.
- *A few days show the steady state.* A get's first guess is still right 99.8% of the time after three, and 80% after a hundred.
