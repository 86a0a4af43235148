# Overload that outlasts its cause

An independent check ([lab.md](lab.md)) pinned 100 real nodes, at 100 gets and 10 puts a second, to one core
for 55 s, and then gave them four. They never recovered. We found the loop that kept them down, and broke it.
The same then befell 6,000 nodes on real machines, and took two more changes, and then [a door](#a-door). **A fleet now recovers within half a minute, but
on a machine with no processor to spare a few answers still take over ten seconds:** see the end.

The first runs were on one shared machine, mostly 60 to 95% busy, and pinning does not keep other work off a core.
Runs of one build differ widely, so every one is listed.

## The loop

Four cores are enough: a fleet given four without being starved answered every get in time. So we summed the
nodes' own meters, in the calm and about a minute after the four cores came.

| The whole fleet, each second | Calm | Collapsed |
|---|---|---|
| Overlay, sent | 0.07 MB | 20.8 MB |
| Overlay's upkeep, sent and received | 0.10 MB | 0.62 MB |
| Replica, sent | 0.33 MB | 2.3 MB |
| Bodies | 8.5 MB | 0 |
| Datagrams dropped at full inboxes | 0 | 136,000 |
| Handshakes | 24 | 1 |
| Keepers (a count) | 30 | 78 |

At least 97% of what the overlay sent was lookups. We had suspected handshakes that never complete, and upkeep.
Handshakes had no part. Laptops were drafted as keepers, and upkeep grew tenfold, but that is small beside the lookups.

1. **Queries multiplied.** A hop that is not acknowledged in time is tried elsewhere. If it was only late, there
   are now two queries, and each may fork at every further hop. Nothing told a copy that its origin had given up.
   A node remembers only its last 32 queries, which in a backlog stops few.
2. **Polls fed them.** A get that has no offer after 150 ms polls the window, and 250 ms later looks up every seat
   that has not answered, in case it has moved. When all are late, that is up to 24 lookups a poll, three polls a get.
3. **What got through was stale.** A node worked through an inbox of 2,048 messages in order, however old.

## What we changed

- **Age.** A query carries its age in one more byte, and is not forwarded past the lookup's two seconds. Clocks differ,
  so each hop adds the time that it held it, and half its usual round trip. An older version drops the byte, which resets the age.
- **Seeks.** A node looks for four seats at a time, with one lookup for all the polls that want the same seat.
  So a slow network gets fewer lookups, not more.
- **Stale.** A message that has waited 500 ms in the inbox is dropped, and counted as `overload`.

No timeout changed. To the protocols each of these is a loss or a delay, which they must bear anyway.

## What it bought

The last minute, which begins 30 s after the four cores come. The check asks for 99% of gets and of puts.

| Build | Data on | Gets in 2 s | Puts taken | Lookups right |
|---|---|---|---|---|
| Before, never starved | disk | 100% | 100% | 100% |
| Before | disk | 17.5% | 0% | 1.0% |
| Seeks | swamped disk | 21.4% | 0% | 0.8% |
| Age | memory | 33.8% | 0% | 18.3% |
| Age, seeks | disk | 99.9% | 100% | 100% |
| Age, seeks | memory | 58.5% | 1.5% | 69.7% |
| Age, seeks (first draft) | swamped disk | 99.9% | 0.2% | 100% |
| All three (first draft) | swamped disk | 99.8% | 1.2% | 100% |
| **All three** | disk, three runs | 100%, 99.8%, 95.2% | 100%, 88.2%, 51.3% | 100%, 100%, 98.2% |
| **All three** | memory, three runs | 71.7%, 70.2%, 65.4% | 13.2%, 21.8%, 10.0% | 74.3%, 68.8%, 67.3% |

Neither age nor seeks is enough alone. The evidence for dropping stale messages is thin: in the one pair of
runs made side by side, it raised the gets of the first 30 s after starvation from 83% to 98.5%.

We swamped the disk ourselves, with too many fleets at once, and the puts of those rows say nothing. Two more runs are
void, because their fleets had not booted in time. We moved data into memory to spare the disk, and do not know why those runs
were the worse ones; we have no such run of the old build. The first draft charged a hop half a timeout, not half a round trip.

Before starvation, the three runs on disk had gets at a median of 8, 8 and 37 ms and a p99 of 210, 229 and 545 ms,
against 11 ms, and 229 and 250 ms, for the old build. The slow one shared the machine with the three in memory, whose p99 was 1.8 to 3.7 s.
No run gave wrong bytes or a false 404, and 100 seeds of the storm broke no promise.

## At 6,000 nodes

On 15 eight-core VMs, about 35% busy, a split under load tipped 6,800 nodes into the same state, and the heal did not end it
([scale.md](../runs/scale.md)). One laptop had sent 44 MB of overlay messages, against under 3 MB of upkeep.

We then made a shorter and harsher test: more puts than the machines can take, straight into a split of 70 s. These figures are for
the minute after it, one run each.

| Build | Gets in 2 s | Puts taken | One ring | Blobs read back |
|---|---|---|---|---|
| Age and seeks, and **one budget for all of a node's lookup retries** | 5.4% | 0% | never | 704 of 26,373 |
| The same, and **strain** (the cut lasted 6 s into this minute) | 93.4% | 94.8% | 16 rounds | all |

So bounding lookups was not enough, which we had expected it to be. The nodes' meters showed why. Storage's upkeep had risen to about
15 KB/s a node, for laptops whose view of the keepers had timed out drafted themselves, and pulled names. And each failing get polled
24 keepers, four times each, which costs about ten times what a get that succeeds does: at 35% busy, that alone keeps the machines full.

*Strain* is the share of a node's recent calls that were late. Above two thirds the node stops blaming its peers. It waits three times
as long, does not hedge, polls for few of its gets, and puts off its upkeep. Separately, a laptop now waits longer before it drafts
itself the larger the fleet is. We did not measure these apart. With 6,000 nodes and a fill that the machines could take, the minute
after the split had 99.985% of gets in time.

## A door

This door has since been replaced: see [shedding.md](shedding.md).

Strain has two faults. It cannot tell a cut from an overload, so it must not refuse anybody. And it sets in only when most calls take half a second, whereas a get
polls after 150 ms: between the two, every get costs ten. So a node now has two more signs, and [rations](../../docs/design/upkeep.md) what multiplies work.

- **Congestion** is the share of the replies that do come which are slow. A cut leaves those quick, so neither of its sides is turned away.
  At first slow meant over 200 ms. With round trips of 180 to 320 ms every node was then congested for ever, and 30% of 404s became 503s. Now it also means twice the usual.
- **Lag** is how long messages wait in this machine, by the kernel's stamp. Before, a starved node took a backlog in its socket for fresh.
- **The door.** With strain and congestion together, or with lag, a node runs one search at a time, and takes a put only when idle and rested. The rest get 503 at once.
  It does so only if a get or put has just failed: without that, an audit on a machine 94% busy had 2% of its puts refused.
- **Rations.** About one get in twenty may poll early, and seeks that find nobody are paid for.

`driftwood-lab run flood` puts 3,160 nodes on ten six-core VMs. For 45 s it offers 4,740 puts a second, each tried up to four times, and later
15,800 gets a second. The usual 1,580 gets go on between. Each row is one run, on the same VMs.

| Gets in 2 s | Under the puts | The next 30 s | The next 20 s | Under the gets | The next 30 s | Puts taken in their flood | Answers over 11 s |
|---|---|---|---|---|---|---|---|
| Before | 6.6% | 27% | 74% | 3.2% | 90% | 2.7% | 71,330 |
| [Cheaper puts](cost.md), rations, a door that goes by calls | 7.5% | 37% | 95.6% | 7.4% | 98.7% | 11.8% | 35,087 |
| And by lag; the nodes under `nice` | 32% | 80% | 99.5% | 47% | 98.7% | 1.6% | 389 |
| And a longer rest between puts | 32% | 80% | 99.8% | 48% | 98.7% | 2.1% | 222 |

In the first two rows the lab was starved too, and could not send most of the load, so they are not quite the same test, and their late answers are partly its own.
We did not measure lag and `nice` apart. The longer rest made no clear difference. No run gave wrong bytes or a false 404.

After the flood of gets the fleet is well in 5 s. After the puts it takes 25 s: they are still being retried, and a third of the gets then ask for
blobs that were refused, each at the price of a 404. That is probably also what kept [the 60,000](../runs/scale.md) down after their fill, of which three quarters was refused.

## What is left

- **`flood` still fails.** 222 answers of over a million took over 11 s: a process that gets no processor cannot even refuse in time.
  And the last run took 98.7% of puts half a minute after their flood, where it asks for 99%.
- It was not run again after congestion became relative and the door began to wait for a failure. Both let more in as a flood begins.
- Under a flood of puts hardly any succeed, and most gets are late. A publisher that bounds its puts in flight, as the lab's fill does, never gets there.
- Only Linux stamps datagrams. Elsewhere lag is the wait in the inbox alone.
- The pinned 100 nodes were not run again. Only one run in six had met both limits, before the budget, strain and the door.
- The regression tests each pin one mechanism, and none the rations. The simulators do not model a shortage of CPU, so none tests the collapse itself.
