# Does 400 TB fit, and survive?

## The problem

The placement was chosen from a model that shared no code with the node. The shipped rules differ from it (scarcity is judged from a
local view; shedding works from mean sizes), and no real test can hold 400 TB for days.

## Options

- *The whole-node simulator.* It runs every message, at about a core-second for a few minutes of 40 nodes. Four days of 60,000 are
  out of reach by five orders of magnitude.
- *Real `replica` nodes over an overlay that is always right.* Not built: 6,000 keepers would beat 8 billion times, and exchange 800 million reports.
- *The shipped `placement`, and repair as a flow of bytes.* We had this first. But it was a second implementation of repair's policy, and a kinder one.
- **The shipped `placement` and `repair`.** We moved repair's decisions into a package that sends nothing, behind nine calls to its host. The node is one host, and
  the simulator another. The move changed no behaviour: 200 storm seeds gave the same summary, and 30 the same story line for line. A run takes six minutes of one core.

## What is shipped, and what is a model

| Shipped | Modelled |
|---|---|
| Who is stable, who keeps, windows, lines and holders | Views are exact, but up to a minute old. A node's take seconds, and can be wrong. |
| Sweeps and their timing, the order of fetches, retries and their allowance | A census finds every live copy in one round trip. Nothing is lost on the way. |
| Shedding, and asking others to stand in | A body is a flow of 200 Mbit/s on a lab machine and 50 on a laptop, queued at both ends. |
| When a copy is surplus, and the vouches that deleting it needs | A keeper knows a window's names on entering it. A real one learns some 55 a second, which is still four times what that link can fetch. |
| | No rosters, puts, gets or rot. A beat every 5 s, not four a second. |

One key stands for 1,500 blobs, so repair's limits are divided by that (`repair.Pace`). That showed the flow's kindness: it fetched the rarest of *all* that a keeper lacked, where
a node picks from the next 1,024, which is under one sample. It errs the other way too: one refused vouch is charged as 1,500, and stops a keeper's deletions for two hours.

## Against whole nodes

`TestTheModelMovesTheCopiesThatWholeNodesMove` gives both simulators the same 30 machines and 450 blobs. A campus goes and returns, another is destroyed, and six machines join.

| Copies fetched, five seeds | Whole nodes | The model | Copies that end on other machines |
|---|---|---|---|
| Room to spare | 782, 888, 853, 646, 888 | the same | none |
| Stores of twice the mean, so that some overflow (`-room 2`) | 1,115, 1,243, 1,064, 1,193, 1,179 | 5 to 31% more | 7 to 22% |

We had meant to assert the second row too, within 25%. One seed in five broke that, so it is a measurement and no test. We did not trace the gap. Trust the crowded rows of
[the table](../docs/capacity.md) less than the others. The scaling to 1,500 blobs a key is not checked by this at all.

## What it showed (simulated)

| Repair in TB a day; sampled blobs lost | As a flow | Shipped |
|---|---|---|
| 10% labs | 154; 0 | 155; 0 |
| and a campus destroyed | 216; 0 | 207 to 212; 0 |
| 5% labs | 457; 0 | 186; 0 |
| and a campus destroyed | 830; 1 | 233; 0 |
| 3% labs, a tenth of the size | 11; 6 | 8; 0 |

With room, the two agree. Without, the flow was wrong, probably because it had no stand-ins and moved every shed every ten minutes whatever had been fetched.
The runs are of fce8a44 and e035f28. Three with 10% labs were repeated at 17823b1, and gave the same figures.

The profile of the first runs showed `Line.Holders` building a whole line for each name whenever any keeper of the window shed. A node's sweep paid that too. It now looks at the front only.

## Wrong guesses

- *3,000 lab machines are enough*, said the design's model. *They lose a blob*, said the flow. With the shipped repair they lose none in one seed, and end 80% full. The advice stays at 6,000.
- *Shedding is for the odd unlucky node.* With arcs of random length, one keeper in sixteen sheds even when the mean disk is a third
  full. Spreading a slice's keys over more of its window would even the load, at the price of more distinct sets of holders. We have not built that.
