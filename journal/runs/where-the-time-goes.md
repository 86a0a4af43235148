# Where the time goes among 60,000 nodes

**The question.** At full size, are the slowest gets slow because machines compute, send, use their disks or wait, and for what? Is it every host, or a tail of them?
An earlier run of 51aabf68 at this size showed that a split and a restart of every lab take the gets down, but recorded no stages of a get, and no time that a process waited for a processor.
One machine of 32 cores carries 3,000 nodes, where a lab has a twentieth of the sessions and a campus a tenth of the homes. So the answer needs the full size: 200 VMs of eight cores, for the ten minutes of `where-time-goes`.

## The table, at 51aabf68

Measured once: 60,000 real processes, 300 on each of 200 VMs (AMD EPYC, eight cores), in five sites 10 to 60 ms apart, with 0.1% loss and 1,500-byte packets.
Clients asked for 30,000 gets a second, and the fleet had 269,361 blobs. **They have 1 kB, and one in a thousand has 2 MB:** the VMs cannot carry 60 GB a second, so this run says nothing of uplinks or disks at full weight.
No answer was wrong in 5.2 million gets. Other tenants took 9 to 14% of the processors' time, and over a tenth on 85 hosts. Brackets give the other 115 hosts.
It cost 366 core-hours, of which 76 went on starting the VMs. [The whole report](where-the-time-goes.txt) and [its plot](where-the-time-goes.svg) are beside this page.

| | Boot, 380 s | **The main job:** 4% churn, 70 s | Every lab restarts, 30 s | The next 35 s | A split, 45 s |
|---|---|---|---|---|---|
| The limit (reckoned, below) | 0.1 s to be ready | 2 ms; 60 ms at p99 | 2 s away, then as calm | As the main job | As the main job |
| A get: typical; p99 | | **10 ms; 273** (9; 210) | 324 ms; a miss | 9 ms; 273 | 13 ms; a miss |
| Gets in reach within 2 s | | 99.86% (99.99%) | **70.1%** (70.6%) | 99.995% | **93.0%** (93.8%) |
| Nodes ready after their start: half; 90%; the last, s | 1.3; 1.3; 8.0 | 0.4; 1.2; 12.3 | **6.2; 8.7; 17.4** | | |
| Hosts back at 99% in time: half; 90%; the last, s | | 0; 0; 70 (25) | 25; 25; 30 | 0; 0; 10 | 30; never; never |
| Processors: labs + laptops | 1.5 + 9.0% | 5.8 + 10.4% | 12.5 + **26.7%** | 6.6 + 10.8% | **14.5** + 17.6% |
| … packets, tunnels and the rest of the kernel | 4.6% | 7.1% | 14.4% | 7.0% | 10.5% |
| … the load's driver; stolen; idle | 1; 11; 73% | 3; 12; 63% | 2; 9; 35% | 4; 10; 62% | 3; 10; 45% |
| A lab computes; waits for a processor | 0.4; 0.7% | 1.8; 2.9% | 3.6; **46%** | 1.7; 2.3% | 3.9; **22%** |
| A laptop computes; waits for a processor | 0.3; 0.6% | 0.3; 0.9% | 0.8; **24%** | 0.3; 0.7% | 0.5; 5% |
| A host's disk is busy; it sends, Mbit/s | 5%; 2.6 | 5%; 11 | 10%; 44 | 6%; 12 | 15%; 26 |
| Datagrams a second, at most | 0.54 million | 0.85 million | **8.75 million** | 0.85 million | **4.35 million** |
| The typical get, ms: locating + asking + fetching + its own machine | | 0 + 6.0 + 1.4 + 1.9 | 0 + 8.8 + 2.0 + 2.2 | 0 + 5.8 + 1.5 + 1.9 | 0 + 5.4 + 1.7 + 2.2 |
| The slowest 1% of those that succeeded, likewise | | 40 + **262** + 41 + 48 | **2,680** + 1,835 + 56 + 295 | 16 + 251 + 28 + 9 | 893 + **1,401** + 69 + 95 |
| The share of the misses on the worst tenth of the hosts | | **99.9%** | 17% | 100% | 31% |
| Upkeep, B/s: the mean lab; the worst node | 2,245; 50,120 | 2,285; 5,836 | 13,373; 73,670 | 2,308; 74,465 | 6,429; 44,575 |

The rest of a node's time is spent waiting for a message or a timer. The times of processes are the kernel's (`schedstat`), and the stages of a get are the node's own `Server-Timing`.

**The limits.** A get of 1 kB needs one round trip to the nearest copy. Most are read by a class, so the typical one has a copy on its own site, 2 ms away, and none is farther than 60 ms. A node is ready after two round trips.
The restarted labs are down for 2 s. So the main job is at **five times its limit,** typically and at the 99th percentile, and a restart costs twelve times its 2 s. With 2 MB on a laptop's link the same 200 ms are added to 170, and the ratio is near two.

## Why the last ones were last

- **The main job's misses are a tail of slow machines.** Twenty hosts had all but two of the 2,869 with a copy in reach, and the hosts that lost under a tenth to other tenants missed one get in 10,000.
- **Its slowest 1% wait for others, and not for processors.** Two thirds of their time is *asking*: the home on the reader's campus is asked first, and it then searches in its turn. Nearly every such step begins with a handshake.
  The fleet makes 2.5 handshakes for each get, and answering them is 22% of a lab's processor time. So coordination must change: fewer strangers, or a first message that needs no round trip before it.
- **A restart is every host's trouble, and of its own making.** A laptop sends 10.7 KB/s of storage's messages where it sent 0.39, **27 times as much,** and so laptops, not labs, take most of the processors.
  A lab then waits for a processor thirteen times as long as it runs, drops 174 datagrams a second as overloaded and 59 more as rejected, and gives 42% of what it gets to handshakes. It needs 6 s to be ready, where a newcomer in the calm needs 0.4.
  Of 204,000 misses with a copy in reach, 166,000 were refused at the door. So each machine must be given less to do.
- **A split is the same, with repair on top.** A lab makes 1.7 copies a second of blobs that have lost nothing, and a laptop sends 6.5 times its usual messages. Of 87,500 misses in reach, 66,000 were refused at the door, on hosts that were 45% idle over the phase.
- **The worst upkeep is a few nodes' extra work.** In the boot one lab spent 24.8 KB/s on the keepers' view and 11.3 on the roster. After the restart one spent 56 KB/s on configurations, and the mean lab 4.9 on comparing holders and 2.4 on the roster.

## What we had guessed wrong

- **The earlier run's 75% in the first 40 s of churn were its fill's doing.** After a fill of 4,800 puts a second, in place of 15,000, churn costs next to nothing.
- **The ring is not what fails.** It was right 2.1 rounds after the boot and 1.2 after the restart, on all hosts. Two of 60,000 successors were wrong after 45 s of the split, which is 22 rounds.

## On one machine

**The question.** Does a restart of every lab fail in the same way on one host of 32 cores, with few and large campuses, so that changes can be tried without a fleet of VMs? It needs such a host to itself.

**It does** (51aabf68, measured once each, `large-campuses --dense` on one VM of 32 cores). Three campuses have half, a quarter and a quarter of the nodes.

| | 2,400 nodes on one host | 60,000 on 200 |
|---|---|---|
| The calm: processors that are busy, without what was stolen; gets in time | 38%; 99.99% | 26%; 99.8% |
| The restart: gets in reach within 2 s | 63% | 70% |
| Datagrams, over the calm's | 9.5 times | 11.5 times |
| Half of the labs are ready; the last | 8.7 s; 14.7 | 6.2 s; 17.4 |
| A lab computes; waits for a processor | 2.9; 45% | 3.6; 46% |
| The mean lab's comparing of holders | 4,931 B/s | 4,893 |
| The share of the misses in reach that the door refused | 83% | 82% |

3,600 nodes were too many. The fill's syncs queued for the one disk, each held a thread, and 237 nodes died of `failed to create new OS thread`, on a host whose `pid_max` is 32,768.
A node starts a thread for each call that waits for its disk, with no bound.
The column `other` of `check --timing` is what the rest leave, and comes out negative on one host: the kernel only samples its idle time, while it counts a process's exactly.

## After extra work was bounded

Measured in turn, three times each, on a quiet host of 32 cores: `large-campuses --dense` with 2,400 nodes, data in memory, and phases of 110, 20, 20, 30 and 15 s.
The short boot leaves the waves unfinished, which makes the restart harder than above. cf6e5a29 has [the bound on extra work](../decisions/trouble-adds-no-work.md), [the new door](../decisions/gets-are-refused-last.md), the disk's queue and the one window, but not yet away copies. What each adds here was not measured apart.
No answer was wrong or outside the contract in any run.

| | 51aabf68 | cf6e5a29 |
|---|---|---|
| The restart's 30 s: gets in reach within 2 s | 13.1%, 21.6%, 19.7% | **93.9%, 82.8%, 89.3%** |
| … of all gets | 9.0%, 19.8%, 14.7% | 83.8%, 79.2%, 76.7% |
| … most datagrams a second, in thousands | 236, 252, 274 | 123, 133, 134 |
| … the host is busy | 92, 90, 90% | 53, 62, 56% |
| … half of the labs are ready, s | 8.0, 4.4, 5.7 | 2.8, 3.7, 3.7 |
| … the worst node's upkeep, KB/s | 15.0, 17.3, 15.2 | 14.5, 15.6, 14.8 |
| The next 15 s: gets in time | 93.5%, 95.9%, 94.4% | 100% in each |
| … puts taken | 84%, 86%, 83% | 100% in each |
| The calm: p50, ms | 3.9, 3.3, 3.0 | 3.6, 3.6, 3.6 |
| … p99, ms | 13.1, 8.5, 8.5 | 9.3, 9.3, 11.0 |
| … most datagrams a second, in thousands | 42, 34, 35 | 32, 33, 37 |

**The aim is still missed:** a restart takes four times the calm's datagrams, where two are allowed, and its upkeep is three times the limit.
**The calm may be slower.** Its medians of three are one bin (9%) higher, inside 51aabf68's own range. A finer measure must settle that against the limit of 5%.

One earlier try, on a host that lost 30% of its time to other tenants, was an overload from the boot on and compares with nothing.
It did show why slow hosts start too few nodes: the lab issues credentials one at a time, and syncs each (read, not traced).
