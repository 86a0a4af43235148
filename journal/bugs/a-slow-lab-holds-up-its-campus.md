# A lab machine on a slow link holds up its campus's gets

**Open.** A get was to be no slower than at cf50dd8 where one holder is ten times slower than the rest. It is up to ten times slower, if that machine is on the reader's campus. No answer is wrong.

## How we knew

[The transport's simulations](../decisions/shallow-buffers-and-bells.md#one-slow-holder-of-two) had 3 of 24 cases slower, by 3 to 27%. Those three are still unexplained. But that simulation gives a transfer both holders from the start, and a real node does not.

So [a section](../runs/calls/slow-holder.diff) was added to an independent check's program. Keepers on three campuses and one laptop run on loopback, with no delay. After eight gets, one keeper's uplink falls to a tenth of the laptop's link, and the laptop reads 20 more blobs, one at a time.
These are their means in ms, measured in three runs at 8795337e, in turn with cf50dd8 on an idle machine.

| The slow keeper | Blobs | cf50dd8 | Now | The worst get, before; now |
|---|---|---|---|---|
| 10 Mbit/s, the campus's only one | 2 MB | 203, 186, 174 | **1,712, 1,711, 1,709** | 367; 1,728 |
| | 200 kB | 42, 39, 41 | **182, 179, 183** | 56; 194 |
| One of its two | 2 MB | 168, 165, 166 | **1,022, 789, 1,099** | 182; 1,728 |
| | 200 kB | 25, 27, 29 | **109, 99, 70** | 51; 194 |
| One of its four | 2 MB | 173, 174, 174 | **483, 327, 867** | 188; 1,749 |
| | 200 kB | 22, 29, 25 | **87, 78, 71** | 46; 198 |
| 100 Mbit/s, one of four, and a laptop of 1 Gbit/s | 2 MB | 32, 28, 29 | **49, 66, 49** | 52; 181 |
| 10 Mbit/s, on another campus, in all three fleets | 2 MB | 170 to 179 | 175 to 177 | 185; 180 |
| | 200 kB | 19 to 22 | 21 | 43; 23 |

## The cause

It was found by reading the code, and the times fit it: 2 MB take 1.7 s at 10 Mbit/s.

cf50dd8 asked several holders for every blob. Now a reader takes a blob from one lab machine of its campus, a holder or the key's home, so that it crosses the uplink once.
It complains only below 256 KiB in 300 ms, which is 7 Mbit/s (`storage/campus/pace.go`). Even then it stays with a lab machine that has no better source to name, and brings 32 KiB in three seconds.
Those limits are low because a reader cannot tell a slow home from a full uplink or its own crowded Wi-Fi, where a second source makes things worse.

So each key of that machine comes at its link's rate, and at 10 Mbit/s a blob of over 2.3 MB misses the two seconds (reckoned).

## Options

| Option | |
|---|---|
| The operator gives that machine an `upload-limit` under 25 Mbit/s | It then lends nothing. With 1 MB/s, and one slow keeper of two, 2 MB took 176 ms and at worst 179, in one run. The manual says so. |
| A lab machine stops lending while its *measured* upload rate is that low | The same effect, without the operator. The rate is already measured, for its slots. But behind a full uplink all of a campus's labs might measure so, and stop at once. |
| A reader adds a holder from afar once a source with the whole blob is far slower than its last gets | It helps from the first get, but a crowded access point looks the same. |

The second is what we would build. Neither was tried: the miss was found in the last hour before the release, and both need the halls and `eduroam` run again.

**Test.** `TestAHomeWhoseLinkHasBecomeSlowCostsLittleTime` takes 1.70 s in the simulator.
