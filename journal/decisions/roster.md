# Every member has its campus's whole roster

**The problem.** All the readers of a key on one campus must reach the same home, and the same next one when it dies: where they fell back on the ring, 12.5% of a hall's gets were in time.
A campus has no lab, one, or 2,400 among 12,000 members. The prototype's views of the nearest few needed 100 calls at that size, or 2.3 with a wide view and a memory (modelled). Upkeep had 150 B/s to spare.

| Option | Why, or why not |
|---|---|
| Two `tman.Nearest` views, with redirects and a memory | Two to four calls on a large campus, each with a handshake. Nothing tells a laptop that a remembered lab has closed. Guests have no view. The views cost 130 to 290 B/s (measured on the prototype). |
| Only labs hold the list, and a laptop asks through one | One session for a laptop, but every get takes two hops and two more datagrams, and depends on two machines. Not built. |
| At most 64 homes | Small, but 12,000 members read 96 Gbit/s (reckoned). |
| **All members hold all the labs, and a few laptops** | Chosen. One call, and agreement by construction. 2,400 labs are 36 KB on the wire and 115 KB in memory. Labs seldom change, so a calm is nearly free. |

Its price is that a laptop meets each home that it uses: a handshake on the LAN for most gets on the largest campus, and for few on a usual one. Sessions that lie idle cost no traffic.
All the laptops cannot be listed, since 12,000 of them change 16 times a second. So a large campus with no lab has only 64 homes, which refer and do not relay.

The roster ranks peers and keeps the best, as the other views do, but it does not use `tman.View`. That has each peer answer for itself, which would be 2,400 handshakes for every member.

## The order of a key's homes

It has to be a fixed order for each key, so that a reader who skips a dead home agrees with one who has struck it. A home's keys should also lie close together, so that it [knows their keepers](remembered-keepers.md).

| Order | Busiest of 2,400, over the mean | Keepers that a home of a usual campus deals with |
|---|---|---|
| The next lab on the ring | about 8 (reckoned) | 64 |
| By lot among all | about 1 | all 6,000 |
| By lot among the nearest eight | 2.7 (modelled), and a death moves others' keys too | 350 |
| **The nearest of six places, on either side** | 2.5 (measured; 2.0 of 150, and 1.5 of 11) | 184 |

Naming the homes takes 3 µs, with 15 labs or 2,400 (measured).

## What failed

A calm was right at once. All the trouble was a campus that starts within seconds, where the first labs have spent their minute's bytes on the ring. Figures are simulated, with 1% loss and a fifth of guests, on one to three seeds.

| Step | 200 members in 7 s: wrong about their labs 15 s later | Bytes of roster for each, by then |
|---|---|---|
| A new parent sends all its changes; news goes out every 100 ms | 123 | 17,700 |
| News in ever larger batches; a follower leaves a parent that has no room | 61 to 81 | 24,600 to 27,500 |
| Digests in 32 buckets; 12 stand-ins beside eight labs | 20 to 45 | 12,700 to 13,500 |
| A share of 150 B/s that does not wait for room (5d49bc89) | 34 to 52 | 14,200 to 15,400 |
| Strangers are hailed only after 3 s (cb01c1a7) | 33 to 46 | 14,000 to 16,100 |
| Copies are compared by excerpts (20e87e46) | 21 to 23 | 10,000 to 12,000 |
| The same under the stricter budget for upkeep | 73 | 12,400 |
| Newcomers poll sooner, and laptops copy from each other while labs have no room | 6 to 15 | 13,800 to 14,000 |

**Copying by a parent's serials was the wrong guess.** A follower that moved began again, and with hundreds of labs every bucket differed. Among 3,000 members with 601 labs each spent 200 KB on a list of 9 KB, for four minutes, and four nodes never agreed.
Why those four differed was not traced. Now every page carries the digest, so any difference is found, and a comparison goes on with another parent.

Laptops that copy from each other brought two faults of their own. Three that followed each other in a circle stayed so, since their frequent polls kept putting off the next draw of a parent; the draw now has its own timer.
And an old word that a lab was gone went round for a minute, overruling the follower at each step. Now only a node that others draw as a parent overrules one.

When a campus of 500 came back within two seconds, all who heard of its first lab hailed it, which cost that one 130 KB in the minute. A keeper's word on it is now believed, and the busiest node spends 95 KB, and the mean 32.
Leaving the joining of trees to the labs alone gave 73 KB, but a campus of 1,000 that started at once then had 720 members wrong after a minute, and not 85. That was not kept.
Among 6,000 real nodes a lab's roster took 75 B/s in the calm, and 1,341 in the 30 s after every lab had restarted (measured at 5e61a2c7, before these changes).

**A refusal was dearer than an answer.** Among 60,000 real nodes the roster still took 385 B/s a minute after the fill (796c6b40). Storage had left the labs no room, so they refused polls, and each follower went to shake hands with another.
A simulated campus of 800 under that pressure stayed at 340 to 430 B/s. Now a short answer is never refused, and it falls to 80 within two minutes of the start. That has not been run on many machines.

Versions on entries were planned, and are not needed: the root puts changes in order, a member corrects what is said of it, and its watcher strikes it again if it is dead.

## What it does now

Simulated, on a campus of 200.

| | |
|---|---|
| A lab's upkeep for it, under churn | 73 B/s; the busiest node's 126 |
| A reader finds a lab dead | Nine in ten have struck it after 2 to 3 s. Its own followers take up to 40 s, unless they call it. |
| All labs go off, while readers call | Struck within 8 s. With no readers it takes 80 s. |
| Newcomers that know no home when they are ready, on 20 campuses | 3 of 75. Before they asked other campuses the way it was 48 of 100, on 40. |

**The largest campus is slow to start, and dear.** 12,000 members with 2,423 labs started within 25 s (simulated once, without storage).

| After | Wrong about their labs | Labs known, on average | Bytes of roster for each, so far |
|---|---|---|---|
| 64 s | 12,000 | 829 | 80,000 |
| 124 s | 12,000 | 1,929 | 238,000 |
| 184 s | 699 | 2,421 | 371,000 |
| 264 s | 5 | 2,422 | 402,000 |

That is eleven times the list's size, and the mean node's whole upkeep was 3,700 B/s in the worst minute. Single nodes were not metered. The roster still took 490 B/s when the run was stopped, for a reason that was not traced.
