# No node takes a whole campus's calls

Figures are B/s in a minute, simulated on the overlay alone, on one seed. [The experiment](a-campus-that-starts.patch) books each node's bytes by kind.

**The problem.** Among 60,000 real nodes [the worst lab of the boot](../runs/where-the-time-goes.md) spent 24,800 on giving out the list of keepers and 11,300 on the roster. After a restart the mean lab spent 2,400 on the roster, and one lab 44,000 as its campus came back.

## The roster on disk

A restarted process is now where a sleeping one would be. It believes its copy for ten minutes from the campus's last word, which is how long the campus remembers whom it has struck. The copy names its campus, so an image from another one brings none.
It strikes nobody for 15 s, and first polls after 3 to 12 s.

| One campus of 2,000 with 200 labs: the roster at the mean lab; at the worst node | Before | On disk | And all that follows |
|---|---|---|---|
| Every lab restarts, while readers miss them | 1,421; 4,213 | 377; 3,201 | 367; 2,481 |
| … labs that a node has wrong after 5 s | 7.5% | 0.3% | 0.3% |
| The whole campus restarts | 1,503; 4,144 | 358; 785 | 314; 559 |
| … labs that a node has wrong after 5 s | 91% | None | None |

The worst node of the first row is a stand-in that hails the silent labs. Its comparisons fell from 1,150 to nothing once a new follower named its digest: a parent that has had that digest lately sends only the changes since.

**An older copy is not used,** so a campus that opens in the morning gains nothing. It could serve as a dictionary, to abbreviate a parent's copy. But nobody has a live copy then, and believing it would send readers to labs that have yet to start.

**A bound on the homes was not lowered.** With 256, the busiest would send 860 Mbit/s ([reckoned](few-handshakes.md)). With 1,024 the largest roster would shrink from 36 KB to 15, and over half of that campus's labs could not be asked for their copies in a cut.
Cutting a campus into groups with their own homes bounds everything, but a blob then crosses the uplink once for each group. So the roster still grows with its campus, up to 4,096 labs. Beyond that, copies used to differ for ever, and now keep the lowest ids.

## The boot

The fleet starts as the lab starts one: 200 hosts, 667 nodes a second or more, and two dozen keepers until the first wave.

- **Eight labs counted as enough parents for any campus.** Where members are over 24 for each lab, a laptop now follows the first laptop that it knows, in one order by lot, and stand-ins follow stand-ins.
- **Every hail to a lab named the root,** and everybody hailed each keeper that gossip spoke of. A hail now names any lab that ranks before, and only keepers hail keepers on hearsay.
- **A node that saw no waiting lab among its 30 neighbours asked a keeper for the list,** and so did nearly every newcomer. That was two in five of 6,000 nodes within 30 s. It now goes by all whom it has heard of, and one node in 48 asks a keeper on purpose.

| The first 40 s | 6,000 nodes on 4 campuses: before | After | 12,000 on 2: before | After |
|---|---|---|---|---|
| The worst node | 11,130 | 6,018 | 26,687 | **8,705** |
| The mean keeper's roster | 4,365 | 1,426 | 15,148 | 2,148 |
| The mean keeper's lists for others | 1,167 | 397 | 1,815 | 423 |
| Nodes whose list lacks half of the keepers, 30 s after the last start or less | 46% | None | 43% | None |

Those runs are from before three small changes: the last in the list below, that no laptop is set apart to follow a home, and that a waiting lab hails no keeper on hearsay.
The roster's changes came first. In a start that doubles every second they took the worst roster of 5,000 nodes from 15,509 to 8,100, but left the worst node at 22,000: that one gave out the list.

**What went wrong on the way.**

- With fewer nodes asking keepers, the first keepers stayed in two groups, of 20 and 4. **A keeper ignored the names in a relayed list,** and had only ever met the others through the nodes that failed to relay. It now takes them.
- Early short lists lived for minutes, before these changes too. A newcomer now also asks its fingers, and never takes a shorter list of all keepers.
- To take waiting labs for granted in a node's first 12 s kept dead keepers' lists going round. It is now one round, and only without a list.

**The price.** After a wave, lists take longer to come right: 519 of 6,000 were wrong after a minute, against 202. They name keepers from before the wave, which still serve.

**What is left** at the founder among 12,000: the roster 3,600, sampling and join calls 1,900, the ring 1,600, lists 1,400. Early nodes stay in everybody's samples, and the ring's neighbours of each are replaced some ninety times as the fleet grows 300-fold (reckoned).
