# One rogue keeper

## The problem

The second design heard only keepers, but believed any of them. One report with a high floor and made-up members put partitions in doubt
for good. One pull could fill a key index. And 32 made-up keys could crowd a course's editions out of its listing.

## Histories: refuse, for nothing can be undone

| Option | Why not, or what it cost |
|---|---|
| Drop a revoked keeper's configurations | A bet. Made-up members look just like real ones that are cut off. |
| Sign configurations and hand-offs | It shows who forged, and leaves the same bet. Not tried. |
| Hear only the list | It [cost liveness](forged-ledgers.md). |
| **Ask witnesses about a configuration that the list could not retire without its teller** | Chosen. To ignore a report is always safe, and honest news seldom needs a witness. |

All figures are simulated. Storms that broke a promise, of 300, as the rule changed (without it, 2 to 5 as other work went on):

| The rule | Storms | What was wrong |
|---|---|---|
| Only the history's members are witnesses, and a far node hears only on histories that it has | 11 | A question to a witness was merged, and cut runs of one partition. Far members that had lost their history never handed off. A rival from an island had no witness. |
| Any keeper of the list is a witness | 16 | A leader's new proposal is known to nobody else, and in a small network it always needs the leader. |
| **A leader's configuration need only be of real nodes** | 2, against 2 without the rule | One of the two is a put that was still refused after two write-offs of live machines. Its cause is not known. |

The price of the last step is that a rogue leader can make its own partitions depend on it. The first rule also let a node with a stale history
believe anything, and 0.66% of absent keys then stayed in doubt after the rogues had gone. Now it asks witnesses too.

Under churn storage's maintenance is 126 B/s a node, against 128. A boot is slower: in its first 5 s, 61% of puts took under 2 s, against 74%,
and 42% of absent keys got their 404, against 67% (one seed, 200 nodes).

## Records: quotas, and signatures only for notes

No rate tells a flood of made-up keys from a newcomer's honest pull, so each member has a large burst and a small rate. That bounds
the harm and names its cause, but does not remove the keys. Notes are few, and the only keys that are listed, so they carry their author's signature.
A listing leaves signatures out unless just one keeper names a key: a full page would take about 7 KB from each of 24.

## The trial

`hostile`, with 500 nodes, of which 40 readers and 2 of 100 keepers are hostile. No answer was wrong.

| Seed | Gets within 2 s | Puts taken | 404s given | 404s once the rogues are gone |
|---|---|---|---|---|
| 1 | 99.93% | 99.88% | 53% | 100% |
| 2 | 99.99% | 100% | 61% | 100% |
| 3 | 99.92% | 99.62% | 44% | 100% |

The margin for gets is thin: an earlier build had 99.88% on seed 2. At first 97.3% of puts were taken. We blamed forged votes, and were wrong.
Hostile readers on the route had made up the preference list, so a put now asks for second opinions, as a quorum read does.
