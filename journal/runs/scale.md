# On real machines

A few hundred nodes flatter everything, so we ran 1,000, 6,000 and 60,000 real processes on VMs in five sites.
[docs/benchmarks.md](benchmarks.md) has the tables. The aim, 30,000 gets a second on 60,000 nodes under churn, was **missed** twice: [the last run](#60000-again) came nearer.

## What held

Under churn alone, 1,000 and 6,000 nodes at the full rate, and 60,000 at two fifths of it, had every get in time. Upkeep rose from 1,417 to 1,588 B/s
over the last tenfold step. The simulator's hops were right to 1%. One node on each of 100 machines behaved as many on few did. The ring was the least of our
troubles: 60,000 nodes that started within 50 s were one ring 3 s later.

## What gave way

1. **Pacing of names** (12 machines). We had paced all copying of names from one allowance, to protect the byte budget. Under many puts it ran dry,
   small merges took seconds, and no clerk ever had fresh answers from all its seats. No simulation had put that much. Now only long merges are paced.
2. **A split under load** (6,000 nodes) left the fleet overloaded for good. [overload.md](../decisions/overload.md) has the four changes that it took.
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

After [a profile](../decisions/cost.md) and [a door](../decisions/overload.md#a-door), `consortium` ran unchanged at 6,000 nodes on 9ea38bb, and **held every verdict**. The VMs were 19 of six cores,
and not 15 of eight; the nodes had `--nice`, a timer slack, and the VMs' own disks. The fill took them to 41% and churn to 30%. The split took them to about 80% for 10 s,
and 95.5% of gets were in time during it. Its sides were two rings after 8.3 rounds, and one again 1.8 rounds after the heal. No answer took over 11 s.

An earlier run, of `consortium-full` on e28afdf, failed on the ring after the campus was lost. That was [the lab's survey](../bugs/bugs.md), which saw nothing on one host for that minute.

No limit judges these, but they are misses all the same. The busiest node's upkeep was 5,286 B/s in the fill, 6,078 with the campus lost, 7,569 on its return,
14,444 in the split and 7,951 after it. The crowd's upkeep is of 5,456 nodes, because the rest were crashed as their meters were being read.

## 60,000 again

We ran the scenario that had failed, unchanged, on d229cb5 and as many VMs. Only the nodes' settings were those of the last run at 6,000. **It failed again, for a reason that no smaller run had shown.**
Safety held: no wrong bytes or false 404 in 22 million gets, and all 1,871,088 blobs that were due were read back, after a site's loss and a split.

**The ledger had not reached a third of the ring.** Five minutes after the start, 14 of one VM's 32 clerks still refused puts, with "no machine in reach knows who keeps this key".
A slice's ledger comes from the founder, or from a keeper that had the slice before. Here 190 keepers arrived every three seconds, so whole windows were new at once, and only the founder could tell them.
But it reports ever less often, doubling the gap at each word with a clerk; and while the ring formed, it had had a word with many clerks in one second. So it waited a minute, and by then
had thousands to tell, on an allowance meant for 500. The first run at this size may have had the same bug. We had blamed its fill on handshakes alone.

Each refused put polled 48 keepers, again and again for five seconds. The fill took the VMs to 90%, and the tunnel between them, which has one core, to its limit. 53% of the puts were taken at the first try.

**We stepped in,** so as to learn something from the other fifteen minutes. The operator's write-off gives a ledger to a slice that has none. One order at 336 s cured about half of those clerks, and another at 450 s the rest.
So this is not a run of the system left to itself. The gets began at 360 s, and over 99% of those that missed under churn did so before 435 s.

| `trial rush`, simulated: slices that refuse puts 10 s after the last keeper started | 2,280 nodes | 6,000 nodes |
|---|---|---|
| As it was | 8.7% and 27.6%; the second still 1.6% a minute later | not run |
| 1. The gap doubles only as time passes | none, in three seeds | not run |
| 1 and 2 (55fa771) | none, in four seeds | none |
| **2. A node that alone has a ledger reports it every 10 s, outside its allowance** (f5fa135) | 0, 1.7 and 3.5%; none after 40 s | 3.5%; none after 50 s |

We shipped both rules at first, and the audit's `ring` then **failed**: one of 200 nodes spent 5,032 B/s in the minute after the boot. We repeated that minute nine times for each of four builds. Without the first rule the busiest node
never passed 2,861. With it, 5 of 27 runs had one between 3,200 and 4,449, for it also hurries every early keeper that has nothing urgent to say. So f5fa135 removed it. The evidence is a tail, and thin. The price is in the table: a few slices in a hundred now wait up to 50 s after such a start.

**What else gave way.** Calm and in the crowd, every get was in time at 30,000 a second, with a p99 of 162 ms and the VMs 52% busy. At 6,000 nodes the same rate a node takes 29%: a get has twice the hops,
and fewer of them stay on one VM. That left too little room. The site's loss, its return and the split overloaded the VMs, a quarter of the gets missed, and the ring was late.
Unlike the first time, the fleet recovered by itself. We took no profile there. The failing polls and the repair of a fifth of two million blobs are our guesses.

**Wrong guess:** that a clean run at 6,000, as dense, was a rehearsal. It had a tenth of the hosts, so its keepers arrived a tenth as fast. And we could have seen the bug for nothing, by simulating the boot at its real pace.

**Next:** the same scenario on the fixed code, with half as many nodes to a VM. And a put should not poll again when nobody has a ledger.
