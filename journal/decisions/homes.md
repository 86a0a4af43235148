# A blob crosses into a campus once, through its home

**The problem.** In the audit's `lecture-hall`, 40 students open the same fresh files behind one uplink of 100 Mbit/s. cf50dd8 pulled each across 16 to 25 times, and 24 to 68% of the gets were in time (measured).
Holders named recent readers, but only after 400 ms, when the crowd had already asked. A throwaway prototype showed that a home for each key on each campus cures it. [The manual](../../docs/design/campus.md) has the model that was built.

## What the prototype had settled (measured)

| Option | First bell: in time, first reads' p99 in ms, crossings |
|---|---|
| The home passes bytes on as they arrive | 100%, 1,170, 1.10 |
| It waits until it has them all | 99.2%, 2,020, 1.12 |
| It sends the first reader to fetch, and the rest to that one | 100%, 1,260, 1.14; on Wi-Fi 99.7%, 1,850 |
| A home of 100 Mbit/s serves all; offers itself beside two readers; withholds its offer | 13%; 63%; 100% |
| When the home dies, readers turn to the ring; to a second home | 12.5% and 35 crossings; 99.5 to 100% and 1.46 |

## What is different here, and why

| Choice | Instead of | Why |
|---|---|---|
| The home is one more seat in its own hall. To relay is to enlist itself. | Separate code for relaying, referring and recalling | One rule, "only to an earlier seat", then covers a home that reads, one that fetches from a laptop, and its deputies. |
| A lab machine relays, and a laptop refers. | All relay | A laptop that relays puts a cold blob on the air three times, and spends a stranger's cache (reckoned). It relays only for readers that cannot be named. |
| A lab home fetches a dropped blob from a laptop itself. | Naming that laptop to the reader | The next reader finds it on a cable, the reader needs no handshake, and fewer readers are named. |
| A busy home enlists the key's next labs. | Naming readers only | Guests and private nodes cannot serve each other. The prototype missed with 70% behind NAT (99.2%). |
| One source for each reader | Two | Blocks are proven, so blame needs no second try, and the home's count of load is exact. To come back for another costs a round trip on the LAN. |
| The next home checks a silence before it acts. | Believing the reader | One false alarm at a bell of eight blobs adds 0.12 crossings, and the whole margin is 0.07 (reckoned). It adds 100 ms to a failover. |
| A new home has a reader with part of the body fetch the rest. | Fetching afresh | 1.28 crossings against 1.5, when the home dies halfway (simulated). |
| A home stops short of the quorum read, for one reader. | Making the whole get | The reader takes no word for a 404, so the proof would be made twice. The reader in turn skips the likely holders. The prototype's 404 took 275 ms against 198. |
| A reader that knows of a holder on its own campus asks that first. | Always asking the home | On a network of one campus, every body would otherwise move twice. A holder's hall never crosses, so two halls do no harm. |
| A private node asks homes that may store. | Skipping the campus | Those could be asked for the blob anyway. It learns the right from a call that has no key. |
| A follower tells the homes what it has. | Homes asking followers at each miss | That would add a call to every cold read. |

**The cache.** Reserving all of `--store-size` would leave no cache on a disk under 100 GiB. So the cache takes what is free but for a fifth, the store counts the cache's bytes as its own room, and evicts them when it meets its floor.

## What went wrong on the way (simulated, unless it says otherwise)

| First design | What showed it | Now |
|---|---|---|
| A home enlisted a helper for any asker. | For an absent key, two deputies had the home enlist each other for ever: 92 datagrams a node a second in a calm, against 2. | Nobody is enlisted for a node that reads for others. |
| A newcomer took the last seat. | A laptop that had dropped its copy asked again just as the home turned to it. Each waited 2 s for the other: 2 of 7,350 gets. | It is seated before those who were sent to it. |
| A slow source got a second beside it. | Nobody left an overloaded home. With a lab on 100 Mbit/s, 70% were in time (measured). | The new source replaces the old, and the limit follows the measured link: 100%. The two changes were not measured apart. |
| A reader that was behind moved to whoever was known to be ahead. | After a home's death, 23 readers moved to one laptop in the same instant, and 1 of 30 was in time. | Only to one with room. |
| A reader repeated all of a search that its home had failed. | A get whose holders are cut off cost 43 to 56 datagrams, where it had cost 13. | It asks the likely holders twice, and no more: 32 to 38. It still takes 2.2 s to its 503, against 1.1. To believe the home outright would make its broken path an answer. |
| Any offer earned its size's time on the wire. | A home that dripped a body of a false size made 5 of 24 storms answer late. | Time is earned by proven bytes. |
| Every reader told a new home of its reads at once. | An independent check: 250 idle students put 5,584 B/s on the lab that was left, uncounted. | Spread over a second a member, and counted: under 3,000. Those who are reading still tell at once. |
| Homes stop relaying when processors are short. | On shared hosts in a flood it served 4% more, within the noise. With a deadline shortened by the lag as well, one seed of 16 still answered late on the smallest hosts. | Neither was kept. |

**What relaying costs.** A cold blob is moved twice, so a campus's labs send about all that its laptops read. On one access point, fetching dropped blobs from laptops took about 4% of the air (reckoned from `eduroam`'s counts). To cross again would spare that, but a home cannot tell whether its uplink has room.

**Not cured.** A home that tells every reader to cross brings the old collapse back for its keys. A liar finishes its own fetch, so its blob crosses twice.

[The runs](../runs/halls.md) have the figures.
