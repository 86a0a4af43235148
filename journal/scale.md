# On real machines

A few hundred nodes flatter everything, so we ran 1,000, 6,000 and 60,000 real processes on VMs in five sites.
[docs/benchmarks.md](../docs/benchmarks.md) has the tables. The aim, 30,000 gets a second on 60,000 nodes, was **missed**.

## What held

Under churn alone, 1,000 and 6,000 nodes at the full rate, and 60,000 at two fifths of it, had every get in time. Upkeep rose from 1,417 to 1,588 B/s
over the last tenfold step. The simulator's hops were right to 1%. One node on each of 100 machines behaved as many on few did. The ring was the least of our
troubles: 60,000 nodes that started within 50 s were one ring 3 s later.

## What gave way

1. **Pacing of names** (12 machines). We had paced all copying of names from one allowance, to protect the byte budget. Under many puts it ran dry,
   small merges took seconds, and no clerk ever had fresh answers from all its seats. No simulation had put that much. Now only long merges are paced.
2. **A split under load** (6,000 nodes) left the fleet overloaded for good. [overload.md](overload.md) has the four changes that it took.
   The whole scenario was not run again at this size, only its split.
3. **The fill at 60,000.** We offered 8,400 puts a second, sized from the run at 6,000 to leave the VMs about 60% busy. They were 90% busy, and took a quarter of them. The fleet was
   still overloaded when the gets began, and stayed so for the five minutes that we watched: 40.7% were in time. We stopped it there, so nothing was read back.
   The hosts had also started over a minute late, and three of them later still.

## What we do not know

Whether 30,000 gets a second would have held **without** that fill. At 12,000 the VMs were 34% busy, so it is plausible, but it was not run. What is certain is that
316 nodes on six cores, with three quarters of one going to the tunnel between VMs, did not dig themselves out at that rate. A real node has a
machine to itself, which makes this kind of overload less likely, but a campus's uplink could play the same part.

## Wrong guesses

- *A put costs the same at any size.* It sends its name to 24 keepers. Among 600 keepers a node soon has sessions with many of them; among 6,000 nearly each is a new handshake,
  and fewer hops stay on one host. We believe that this is why the fill cost so much more, but took no profile.
- *The rung below was clean enough.* Its last split still had 42 late answers, with some VMs over 90% busy. That was the warning.

## The second run at 60,000

Its checker reports three things. The busiest of 59,291 nodes had 5,693 B/s of upkeep, which is a real miss. The other two come from how we shortened the scenario. The calm
ended 1 s after the last sleeper woke, with 5 successors wrong. And 22,609 blobs were never asked for at the end: that is a fifth, and we take it to be the share
of the hosts whose nodes had all been crashed. The other 95,926 were read back with that site still down.

## 6,000 again

After [a profile](cost.md) and [a door](overload.md#a-door), `consortium` ran unchanged at 6,000 nodes on 9ea38bb, and **held every verdict**. The VMs were 19 of six cores,
and not 15 of eight; the nodes had `--nice`, a timer slack, and the VMs' own disks. The fill took them to 41% and churn to 30%. The split took them to about 80% for 10 s,
and 95.5% of gets were in time during it. Its sides were two rings after 8.3 rounds, and one again 1.8 rounds after the heal. No answer took over 11 s.

An earlier run, of `consortium-full` on e28afdf, failed on the ring after the campus was lost. That was [the lab's survey](bugs.md), which saw nothing on one host for that minute.

No limit judges these, but they are misses all the same. The busiest node's upkeep was 5,286 B/s in the fill, 6,078 with the campus lost, 7,569 on its return,
14,444 in the split and 7,951 after it. The crowd's upkeep is of 5,456 nodes, because the rest were crashed as their meters were being read.
