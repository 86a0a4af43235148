# Turns at a full uplink

**The problem.** With uplinks 60% full, `peak.py` passed in [one run of three](uplinks-at-the-peak.md). We took what was left for a matter of order among a campus's readers. Half of that was wrong.

All figures are simulated unless they say otherwise, and count only the gets that cross. "The split" has four campuses of 80 Mbit/s at 60% load, with two labs each and one to three holders in reach.
A share in time moves by about 0.4 from one set of seeds to the next.

## Where the time went

We played each simulated hour again as a fluid, with the very same gets.

| In time; p98 | Eight campuses | The split |
|---|---|---|
| As it was | 96.5%; 2.32 s | 97.0%; 2.14 s |
| A fluid that shares alike | 97.2%; 2.34 s | 98.7%; 1.84 s |
| A fluid that serves the oldest first | 99.4%; 1.38 s | 100%; 1.29 s |
| The same, but only on the way in | 99.4%; 1.39 s | 100%; 1.23 s |

So order on the way in seemed to be all. But traces showed the queues on the way *out*. Two labs that each send at the link's rate fill a buffer of 50 ms within one round trip.
A reader cannot tell that queue from its own campus's, so it gave way while its own link idled: with four gets waiting at one lab, that was busy for 74% of the time.

## The options

[The patch](turns-at-the-uplink-oracles.patch) has these, with the fluid. An oracle reads the simulator's true state.

| The split | In time |
|---|---|
| As it was | 97.0% |
| An oracle tells each reader which part of its queue is its own campus's | 94.2 to 95.9% |
| An oracle tells each lab whether another has an older get, and it then aims at a short queue | 91.6%; with the first, 94.9% |
| An old get may have a rising part of the link, whatever the queue. Twelve settings | 94.2 to 97.5% |
| An oracle gives each source the link's true rate | 97.2% |
| Labs share a rate for what comes **in**, the oldest get first | 97.3% |
| Labs share a rate for what goes **out** | 98.6 to 99.4% |
| **Both** | 99.0 to 99.3% |
| Both, at 0.92, 1.06 and 1.15 times the link's rate out | 99.5, 99.2, 98.5% |
| Both, with shares every 20 and 40 ms, and not 10 | 99.0, 99.2% |
| Both, and gets that are already late go last | No gain here. With uneven sizes 97.2% for 94.5, but the slowest took 9.9 s for 3.2 |

Nothing that steers by delay gained: its news comes a round trip late, and a get lasts four. Labs of one campus are 2 ms apart, so they can simply be told.

## The choice

One lab, the usher, hears what each moves and answers with a rate ([package uplink](../../internal/uplink)). It needs no election, since it is the home of a fixed position, and no state that a few claims do not bring back.
Shares lapse, so the old behaviour is what remains if it dies or runs v0.3.1. In a calm a lab sends it one message in two seconds at most, and only while gets cross.

| In time, three seeds | Apart | With an usher |
|---|---|---|
| Eight campuses | 99.2% | 99.9% |
| The split | 97.5% | 99.6% |
| With one lab a campus; with eight | 94.6; 96.6% | 98.9; 98.3% |
| With buffers of 200 ms; of 20 ms | 94.6; 95.3% | 99.0; 97.7% |
| With stranded copies that have a twentieth | 95.2% | 98.8% |

| What each later change gains | Without | With |
|---|---|---|
| A piece is taken from a second far source only if that promises half the time: bytes that come twice, with uneven sizes | 1.9% | 1.1% |
| A far source hears a report every 12 ms, and not 4: pulls for each chunk | 0.17 | 0.13 |
| A lab may ask for its whole share, whatever its window says: buffers of 20 ms | 97.8% | 99.0% |
| Claims are split between the gauge's steps: the split, with a tenth for copies | 96.6% | 97.4% |
| The pace out drops by 7% more while all readers meet a queue | 97.4% | 97.9% |

## What real processes showed

- **The gauge took a trickle for the link.** It forgot its peak in a lull, and then paced a campus at 5 Mbit/s of 80. A rate that was carried is now forgotten only in a long queue.
- **It took a calm for a busy hour,** in one step of six, because laptops that hold a copy queue on their own links. Only labs now bear witness, and only near the peak.
- **Its peak was 8% too high,** since a step could count one claim too many.
- By reading, and then by a test: beside TCP the pace spiralled down, to a ninth of the link.

[The runs](../runs/turns-and-checks-in-turn.md) have the results.

## Stranded copies

They had 2% of the peak at each lab, which is a twentieth with two labs and no limit with fifty. They now have a tenth among all the labs, and save up for a second.
**That costs gets about a point for each twentieth** in the split: 99.5% with none, 98.8% with 5%, and 96.9% with 11%, before the last two rows above. On real processes half the rate gained nothing that three runs could show.

We looked for a way to make them free, and found none. Having copies make claims gave 97.1%, and putting them strictly last at the source 96.0 to 96.8%. Having them stop whenever a get of the campus is in line gave 98.1%, but they then had only 6%.

## What is left

A link that has gets waiting is busy for 94% of the time, headers and pulls take 7%, and a get's first and last round trips add about 150 ms. So the p98 is still 1.6 to 2.0 s, where the fluid has 1.3.
A burst that fills one campus's link for five seconds makes a real run miss. In an overload the line is served oldest first, so gets are given up half fetched, and only about 70% of the link ends in a whole one (reckoned from one run).
