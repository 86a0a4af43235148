# Trials with full stores and large campuses

All figures are simulated, on seed 1, with the protocols of 51aabf68. They are B/s in the worst node's worst minute, where 5,000 is promised.

## The problem

The trials' stores were nearly empty: a thousand blobs of 1 kB, all on their key's list. A review stocked them with a throwaway patch, and found 22 KB/s after a vouch, where the trials had shown under 7. It also found that the simulator and the nodes disagreed about one split, at 6,819 and 8,974. And the fleets had a campus for every fifteen nodes, while the run on 60,000 real nodes had failed on large campuses.

## What was built

    driftwood-sim trial shocks --nodes 1200 --copies 400 --campuses 5

- **`--copies`** restarts each keeper with so many copies of 2 MB. Three go where a put sends them. The fourth goes where the blob's primary holder would send it, by `placement.Widen` and that holder's own view. Its holder has the key's record, and every holder has logged its partners.
- **`--campuses`** sets their number. Five among 1,200 nodes have 48 labs each.
- **Each phase breaks its worst minutes down by work,** by the wire and by the node's own count, for the busiest node, the top tenth of the labs, and all labs.

`TestFullStoresAreAsPutsAndRepairLeaveThem` compares the stocking with 400 real puts among 80 labs. Copies off their list were 0.90 a blob after puts, and 0.92 when stocked. So were records. Repair moved nothing afterwards.

| Option | Verdict |
|---|---|
| Change `Stock` for everybody | No. It would have changed the workload of some twenty fault tests. |
| Put the blobs for real | 24,000 puts take far longer than the events. |
| The review's patch: the fourth copy from a holder drawn by lot, with an ideal view | Its holders knew no partner's address, which added lookups to the first restart. |
| **`StockAsRepaired`, behind a flag (kept)** | The trials' tests are unchanged. Four of them gave the same 65 verdicts before and after. |

## The two meters

They agree on what cannot be repair. Over all labs in `shocks`, the keepers' view, the roster and the lists differ by 1 to 8%, and part of that is the node's count being up to four seconds older. The node also books stray datagrams to the ring, which the wire books to "other".

They differ on repair's calls, and **the node is right.** The promise forgives what repair delivers, and counts "whatever delivers nothing, or delivers it again". The wire cannot see which call delivered, so it forgives all of repair's kinds up to a quarter of the bodies' bytes. With 2 MB that is always all of them. The node books each call that brought nothing. This is the busiest node in the split, among 1,200:

| | Ring and views | Lists | Lookups | Holders | Pulls | Relays | Copies and offers | Judged |
|---|---|---|---|---|---|---|---|---|
| On the wire | 2,555 | 2,220 | 1,286 | 1,909 | 6,407 | 5,129 | 6,656 | 5,654, after 20,515 are forgiven |
| By its own count | 2,645 | 2,220 | 223 | 804 | 843 | 250 | 484 | 7,474 |

So the greater count stays the judged one. The review used the wire's alone, which in splits and heals is too low by up to 2,300.

One fault was the simulator's. A single body's allowance is 500 kB, and it forgave a whole minute of pulls of records that brought nothing. After a vouch among 600 nodes, the wire said 6,808 where the node said 11,148. Pulls are now forgiven only for the keys that they bring, and after a vouch the two counts are within 10%.

We had guessed that the node's estimates of a message's size were off. They are not.

## The baseline

Each lab has 400 copies, and a fifth of the nodes are labs. In brackets are the wire's count alone, and how many labs passed 5,000.

| `shocks` | 600 nodes, 40 campuses | 1,200 nodes, 40 campuses | 1,200 nodes, 5 campuses | 2,400 nodes, 5 campuses |
|---|---|---|---|---|
| Cold start | 5,075 | 5,378 (5,378; 3) | 5,572 (5,572; 8) | 5,395 (5,388; 4) |
| Restart with full stores | 5,686 | 5,752 (5,752; 18) | 5,436 (5,436; 61) | 5,389 (5,389; 21) |
| A crowd | 3,089 | 3,203 (2,689; 0) | 3,263 (2,832; 0) | 3,394 (3,082; 0) |
| A fifth is lost | 4,512 | 4,778 (4,235; 0) | 4,439 (3,993; 0) | 4,341 (3,950; 0) |
| It returns | 5,112 | 5,646 (5,646; 5) | 5,457 (5,457; 9) | 6,275 (6,275; 15) |
| A split | 5,603 | 7,474 (5,725; 57) | 10,030 (7,899; 88) | 10,601 (8,681; 181) |
| It heals | 6,040 | 7,790 (6,026; 70) | 10,775 (8,536; 100) | 11,369 (9,418; 204) |
| All labs reboot, and a vouch | 11,148 | 24,225 (24,225; all 271) | 20,669 (19,881; all 271) | 14,885 (13,442; all 543) |
| The minute after | 10,877 | 24,619 (24,619; all 271) | 20,146 (20,146; all 271) | 13,713 (13,335; all 543) |

| `consortium`, 1,200 nodes | 40 campuses | 5 campuses |
|---|---|---|
| Cold start | 5,059 (5,059; 1) | 5,874 (5,874; 9) |
| Restart with full stores | 4,357 (4,357; 0) | 4,379 (4,379; 0) |
| Churn | 2,039 (1,945; 0) | 2,164 (2,072; 0) |
| A crowd | 3,425 (2,986; 0) | 3,616 (3,032; 0) |
| A site is lost | 4,449 (4,202; 0) | 4,201 (3,735; 0) |
| It is written off | 5,353 (4,461; 5) | 4,480 (3,529; 0) |
| A split | 6,926 (5,440; 41) | 7,209 (5,114; 26) |
| It heals | 5,885 (3,561; 12) | 6,525 (4,845; 3) |

No answer was wrong in any run. The column for 600 nodes is from before the change to pulls. [The full output](../runs/full-stores-at-51aabf68.txt) has each breakdown.

- **After the vouch** the busiest lab spends 11,200 on `Bring`, and 5,300 on pulls that bring nothing. But the median lab is at 8,400 too. On average a lab spends 1,900 on holders, 1,600 on lists, 900 on pulls and 1,100 mostly on `Bring`. Of that, 2,300 is datagrams that open sessions. So ending `Bring` alone leaves the median lab over the limit (reckoned).
- **Large campuses make a split worse.** The busiest lab's lists take 3,700, against 2,200. The split's sides also differ, since five campuses part into two and three.

**Not simulated:** the real density of 130,000 copies a lab, and 6,000 nodes. A run of 1,200 takes about eight core-minutes.
