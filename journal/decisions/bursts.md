# Bursts of gossip

The keepers' saving after a burst, and the walk, have since been [replaced](gossip-alone.md).

**Problem.** The promise of 5,000 B/s is about every node in any minute. The simulator had reported the busiest node's mean from a fixed start, which cuts a burst in two.
It now slides a minute over every node, every 5 s. All figures here are simulated, and are the overlay's alone, sent plus received.

## The members that a crowd joins through

8,000 newcomers in a minute through three members are 44 a second for each. Each carried 140,000 B/s, or 3,150 B a newcomer. It helped with the reachability test, then took the walk's
first step (a second handshake, since the newcomer had not noted who answered), and then stayed on as the newcomer's first finger.

| Option | Bytes a newcomer | B/s on each of three | |
|---|---|---|---|
| As it was | 3,150 | 140,000 | |
| **The member only names four of its samples** | 1,050 | 47,806 | Chosen. It is an empty shuffle, so older versions answer it |
| The same, and a short first datagram to fetch the cookie | 790, by sum | 35,000 | A new kind of datagram, and still seven times the promise |
| The floor with any handshake: no cookie, one name | 620, by sum | 27,000 | A hello to "whoever is there" could be replayed at every member |
| A referral in the clear, to whoever asks | 90, by sum | 4,000 | Strangers could map the network, and forge referrals |

Only the chosen one was built. **So the promise cannot be kept through three members**: a signed hello alone is 13,000 B/s at that rate. What spreads the load is a longer list, since a
newcomer asks one address, picked at random. Some 50 addresses keep this crowd within the promise, and an invitation carries up to 64.

Referring moved the load before it spread it. A view has 24 samples and renews few of them, so one sample helped 60 newcomers in a minute, and other nodes than keepers reached 4,484 B/s.
With one more shuffle for each 32 newcomers that was 3,652, for 3% more on the member (8,000 nodes, with 6,000 newcomers in the minute).

## A sample for each newcomer

So enrolment now gives each newcomer four random members, to try before the fixed list. The authority has to learn of them somehow.

| Option | |
|---|---|
| Remember who has enrolled or renewed | The student would choose the address, and most are laptops behind NAT. |
| A node's neighbours and fingers | Some 60 members, so 130 newcomers for each. |
| Four lookups of random keys for each newcomer | 533 a second through one node. Its busiest node had 10,936 B/s, though only 20 s after a cold start. |
| **The same, but newcomers share 256 draws for 8 s** | Chosen: 32 lookups a second at most. |

A member that lies in answer to a lookup can name any address, so no IP address is handed out more than 40 times a minute. The simulation leaves that limit out.

| 8,000 newcomers in a minute, on 60,000 nodes; busiest minute, B/s | The three fixed members | Another keeper | Any other |
|---|---|---|---|
| Through the three alone (on 68,000) | 48,732 | 4,031 | 3,050 |
| Enrolled, 50 s after a cold start | 3,488 | **5,714** | 4,825 |
| Enrolled, 110 s after it | 2,830 | 4,132 | 3,008 |

The second row misses the promise. The third was run to see why: the fleet had not yet settled from its start, and once it has the crowd fits.

At first each of the sample was tried only once. On real processes a newcomer then never joined, and a simulated one whose first tries fail while the fixed member is silent did the same.
The two lists now take turns.

## Keepers

Other nodes were never far from 3,000 B/s. A keeper spends 2,000 at rest, and its view of 52 does not wait for the byte budget. When half of that view dies, it asks each of the dead eight times,
meets as many strangers at 474 B a handshake, is met by as many, and sends its followers a new list at each step.

We tried each saving on top of the last. 2,000 nodes, one seed; the mean of the busiest twentieth of the keepers, since the very busiest is mostly noise.

| Saving | Churn | A fifth dies | A split | |
|---|---|---|---|---|
| None | 3,126 | 3,813 | 5,875 | |
| A follower waits for its source before it asks a keeper that it has only heard of | 3,010 | 3,795 | 5,818 | Kept |
| After a burst, turn away new fingers and ask fewer; ask a peer that is reported gone only for a sign of life | 2,920 | 3,590 | 5,562 | Kept |
| Five tries, not eight, for a peer that is reported gone | 2,797 | 3,502 | 5,274 | No: one liar could then shorten our patience |
| After a burst, only one exchange a round in the keepers' view | 2,678 | 3,104 | 5,049 | Kept, once the view is at rest |
| After a burst, followers poll half as often | 2,606 | 3,016 | 4,837 | No: copies were right after 9 rounds, not 6 |
| Repairs of the keepers' view wait for the budget | 2,523 | 2,743 | 3,867 | No: views were right after 27 rounds, not 6 |

**The aim of 3,000 B/s is missed in a shock, by choice.** Puts and not-found need a keeper's view, and gets need the copies. The last two rows buy bytes with exactly the seconds in which students wait.
So a keeper repairs at full speed and saves afterwards. [The benchmarks](../runs/benchmarks.md) have the figures at 60,000 nodes.

## What went wrong

- *Saving during the repair.* With one exchange a round from the moment of strain, a silent keeper stayed listed for over 10 s in 4 runs of 100, against 1. Waiting for the view to rest made it 2.
- *Saving on fingers from birth.* In a fleet of keepers all are strained as it starts, and nodes counted half of its members. A node now saves only once it is 30 s old.
  Such a fleet still pays a little: in its third minute 54% of fingers were on their own campus, not 59%, and lookups' p99 was 122 ms, not 112.
