# A new node's first get and put

A new node's first get took 115 to 410 ms, and its first put 3.2 to 3.8 s, where later ones take 1 and 6 ms. With the changes below, those of 1 KiB took 13 and 27 ms (measured, the worst of three nodes).

## The get

`Server-Timing` showed a millisecond of steps, and the rest before them: the node was waiting to be briefed on the authority's orders. That goes in rounds of 250 ms. In the first a newcomer knows nobody,
and in the second it may only fetch what it lacks. Now a client that waits has the missing witnesses asked at once, twelve at most. With no client the rounds are as they were.
A put did not wait, so storage dropped its first answers, and it took 210 ms. It now waits up to 200 ms for the briefing.

## The put

A young network holds its first puts back until its founder is relieved. The sign of that was a node's own want of histories, which every newcomer to a small network has for four seconds.
The figures are failures of the story in which the founder is destroyed at the first acknowledgement, over 900 simulated seeds.

| Option | Failed | |
|---|---|---|
| As it was | 2 | |
| Record first, and wait only if the ballots show a frail history | 9 | One partition is relieved before the others. |
| Record first, and wait unless most voters say that they are settled | 2 | But 6 of 300 in the story of a put that began while the founder was alone, against none: the early tries used up its time. |
| **Wait as before, but ask the three holders meanwhile, and go on if two are settled** | 4 | Chosen. And 1 of those 300. |

Giving the others twice as long to hear changed none of the five. So those puts are probably not held at all, since their own node's partitions are relieved already. The hold was always a guess, and on those seeds
some partitions stay in doubt until a write-off. No answer was wrong. The samples are too small to say whether 5 in 1,200 is worse than 2.

## A first put of 5 MB

It took up to 132 ms more than later ones, where the target is 100. **That is still missed.** All figures are measured, with ten keepers on tmpfs, on six cores of a busy machine.

A trace of the laptop's gauge shows that it waits for its pace. That starts at 100 Mbit/s, stays there for 20 ms while the peak catches up with the guess, and then doubles every two samples, or 11 ms.
Three copies are 15 MB, so that rule's floor is about 100 ms with the hash (reckoned), and later puts take 40.

| The laptop's rule, with keepers that have had puts | Seven first puts: least, median, worst, ms | The transport's tests |
|---|---|---|
| As it is | 105, 109, 116 | |
| The peak may rise to the guess at once | 93, 96, 117 | Pass |
| One sample with no queue is enough to double | 86, 88, 96 | TCP gets only 0.30 of a link with a shallow buffer |
| Both (b22d4585, reverted) | 76, 79, 88 | The same |
| It guesses a gigabit, as no laptop should | 66, 71, 77 | Not run |

So there it is 68 ms slower, and meets the target. The rest is the keepers' own first pace, from other campuses. In three new networks the first three laptops took 151 to 164 ms, and the next two 100 to 117.
With keepers that guess 4 Gbit/s the first three took 110 to 130 in two networks, and 134 to 185 in the third. `driftwood-bench` reports the worst of just those three: 162, 166 and 159 ms, and with both changes 128, 144 and 114.

None was kept. The first change is probably harmless, but gains only on links well above 100 Mbit/s, and was not run on a long link or in the simulator's trials.
