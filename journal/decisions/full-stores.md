# Keeping four copies when the holders are full

**The problem.** A holder with no room has others stand in for it. It then has no copy of its own to miss, so it must learn in some other way that a copy is gone, or that somebody has come by room.
We had patched this five times, a storm seed at a time ([storm.md](storm.md#full-holders-once-more)), and had three overlapping lists of blobs to show for it. Two seeds of 10,000 still failed:

- **453:** a copy rotted on a stand-in, which stayed in view. The holders went on counting it.
- **8203:** a keeper came back with an empty disk. The holder's list of short blobs still named it as a source, so the one keeper with room was never asked.
  We first guessed a surplus copy deleted behind the holder's back, and then that hopeless blobs held up the list. A trace showed neither, though the second is a real bug too.

Every patch had worked *blob by blob*, and there are thousands of those, at 800 bytes a count. But what changes is a keeper, and there are 52.

| Option | |
|---|---|
| Count every blob again, as the allowance of 300 B/s permits | What we had, in the table below. |
| Whoever loses a copy fetches it again | Not built. It cures rot, but an emptied disk does not know what it had. |
| A keeper tells its view when it restarts or loses a copy | Not built. The message can be lost, and nothing else in upkeep depends on having seen an event. |
| **Once a minute, go round the keepers** | Each says how long ago it last lost a copy or started. Only copies last seen before that are asked about, and only of it. Short blobs are offered, one at a time, to those that have refused none. |

An age, and not a counter, means that the holder remembers nothing about the keeper, and that a count which waited in the queue is checked like any other. One table of *wards* replaced two of the lists.

Simulated, with the layouts of `storm/repair_test.go` and eight seeds each. The traffic is the busiest node's on the wire, over five minutes that begin a minute after the repair.

| | Seconds until every blob has four copies: 5d4b6d7 | 099622e | B/s afterwards: 5d4b6d7 | 099622e |
|---|---|---|---|---|
| Three stand-ins die | 19 to 43 | 21 to 43 | 2,889 to 3,845 | 3,132 to 3,369 |
| A stand-in comes back empty, unnoticed | 105 to 692 | **58 to 94** | 2,740 to 3,173 | 2,389 to 3,044 |
| A keeper that has half of the short blobs comes by room | 1,685; seven seeds not in 1,800 | **13 to 79** | 4,436 to 6,079 | 1,694 to 2,020 |

Any change gives a seed another story, so that 453 and 8203 now pass proves little. The stories for the last two rows, and one for rot, fail on the old code.
The one for rot passed there at first: its holders had too few wards to be in debt.

Our first version (af62d05) made its offers to all keepers at once. It was as quick in these layouts, but an independent check showed that it gave a lone short blob to the same full keeper in every round. 099622e replaced it.

## A debt that held every retry up

Seed 8898 then left a blob at three copies with 47 keepers free. Its holders had sought it in a cut, and were nine minutes in debt: first tries never wait for the allowance, but were charged to it without limit.

| | Three stand-ins die, s | |
|---|---|---|
| Charge only retries, and let them make no offers | 26 to 79 | Retries filled the queue, and rounds pass over a ward that is in it: a story failed. |
| Charge first tries up to 30 s of debt; retries make no offers; rounds pass over nothing | 24 to 78 | |
| **Charge them up to 30 s, and forgive a store that has come by room** | 21 to 43 | The table above is as it was, but for traffic afterwards: up to 3,488, 3,180 and 2,733 B/s. |

## Repair made gets fail

[An independent check](../runs/final-check.md) had seen 35 gets of stored blobs refused as "most machines are answering late", on idle cores. It traced that to two bugs at once.

1. A get of a blob that only stand-ins hold needs a poll. That poll's last answer comes before the body does, so it was charged as one that had failed: about once a second, against an allowance of two a minute, with no bound on the debt.
2. A full keeper that was asked to stand in called all the blob's sources before it found that it had no room. The offers named sources that had died since the count. Twenty late calls in a row make a node think itself strained, and then only the allowance lets it poll.

Now a poll is charged when it is really repeated, an offer carries the size, and sources that have left the view are dropped. We left alone how strain is measured. Counting a silent peer only once would be more general,
but [overload.md](overload.md) rests on that measure, and was tested on machines that we no longer have.

The check then found a third: where a window had no copy and twenty strays did, 7 to 8% of gets got 503, for a poll asks only eight strays. Asking more would make every *not found* dearer.
But a full holder knows just where its wards are, so it now says so when it is asked. In the story that tests this, the reader's messages fell from 32,234 bytes to 1,644.

## What is left

- Retries can still run up minutes of debt by themselves, and a blob that was hidden by a cut waits behind them.
- A holder watches 16,384 wards. Beyond those there is only the slow count, until it has shed them.
- A keeper that restarts is asked about all its wards: 32 bytes each, up to 520 kB for each full holder. One that lies could be asked so every minute.
- A full holder handles four new wards a second, since its store rests after each refusal. A death that touches 1,000 of them takes four minutes to mend.
- By reading, not by trial: a lying stand-in can have its wards counted again every minute, outside the allowance, or hold a round's offers up by granting slowly. A lying holder can waste a get's six referrals; it then polls.
