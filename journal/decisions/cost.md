# What a get and a put cost

The first run on 60,000 nodes was lost to a fill that took the machines to 94% ([scale.md](../runs/scale.md)), and nobody had taken a profile.
So we ran 316 nodes on each of four six-core VMs, as dense as in that run, 30 ms apart, with blobs of 1 kB, and `perf` on one of them.
Each figure is from one run of about 20 s, and is all of a VM's processor time, its tunnel and the lab included. VMs differ by a fifth or so.

## The profile

| Before any change | CPU | Packets between VMs | Context switches |
|---|---|---|---|
| An idle node, each second | 3.3 ms | 3.6 | 153 |
| A get | 7 ms | 9 | 290 |
| A 404, of one poll | 23 ms | 65 | 1,100 |
| A put | 65 ms | 120 | 2,400 |

No function stands out. **A node pays for being woken, and for meeting strangers.** Of the nodes' time under gets, 16% was Go's monitor thread,
15% its scheduler, 8% sending, and about a quarter handshakes. Hashing and the protocols' own logic hardly show.

## Fewer wake-ups

- Any ordinary system call wakes the monitor thread, which then polls every 20 µs. Our clock was such a call, on every entry into the layers.
  The clock and the socket now use raw calls, which is safe because neither blocks.
- Every call set a timeout, and woke the process for it long after its reply had come. Such alarms are now dropped unrung.

Together they took 28% off the context switches, but only about 13% off an idle node and 6% off a VM under gets, which is near the noise.
A timer slack of 1 ms, on one VM of the same run, took another third off its switches. That suits 316 processes on a machine and might upset a lone
node's pacing, so it is a setting of the [lab's shell](../../docs/testing.md#many-hosts) and not of the node.

## A put

A put made about fifty calls, of which three stored the body. 24 took the name to the window, each with a handshake and a sync. Another 23 were
a surprise: the fourth holder, seeing the name, took a census of the whole window before it fetched its copy.

| Option | |
|---|---|
| Name a quorum only, and leave the rest to the clerk's merges | Not built. By our estimate a merge costs most of a kilobyte for one name, at each of 15 keepers, out of the maintenance budget. |
| **Name nine; the first in line relays to the rest** | Chosen. It has the sessions, sends batches, and nobody syncs or replies. Acceptance still takes seven synced witnesses, heard by the publisher itself. |
| **Count the other three holders first** | Chosen. The window is asked only if they have under three copies. |
| Tiny bodies inside the offer | Not built. It would save the pull, which is a few percent, and have four holders read their disks where one does. |
| Ask fewer than four holders | Not built. It would save handshakes, but the size is not known beforehand, and large blobs' slowest 1% rests on it. |

With both, 3,160 nodes on ten VMs took 79 puts a second for each VM at 51% busy, which is about **28 ms a put**, against 65. That fleet is larger than the first,
so its puts meet more strangers. It also had the timer slack, and its data on the VMs' own disks and not on a loop device, so the gain is not the code's alone.
A get is only a little cheaper than it was.

## A split

The same fleet, at one and a half times the consortium's rate of gets, was 46% busy under churn, and 74 to 85% for the first 20 s of a split.
A profile of the smaller side showed lookups and polls at first, and then repair, which was over a quarter of the nodes' time: each side restores four
copies of all that it can reach. Then it fell back to 45%, with the cut still there. [overload.md](overload.md) has what bounds the polls.
Repair yields only to congestion, so a split of a fuller network would stay busy for longer.

## Wrong guesses

- *The disk and the garbage collector.* Syncs were under a tenth of the nodes' time in a fill, and collection about 2%.
- *The lab itself.* It took 2% of a VM under gets. But it had no more claim on a full machine than any one node, so overloaded runs partly measured the lab. Hence `--nice`.
- *Raw calls would remove the monitor thread.* It fell from 16% to 10%: timers, files and HTTP still wake it.

## 2,000 processes on one machine

On one eight-core VM, which is five times as dense, the lab's `churn` is too much: at 99% busy, 10.7% of gets were in time. It recovered in the calm, and lost nothing.
With a fifth of the gets and of the fill (200 gets a second) it was 73% busy and held every promise: 99.993% of gets in time, at a p50 / p99 of 12 / 297 ms.
The second run also had `--nice`, and the door that goes by lag.
