# Upkeep among 6,000 nodes with full stores

B/s in the worst node's worst minute, where 5,000 is promised. In brackets are the labs that passed it. No answer was wrong.
[The decision](../decisions/less-upkeep-in-storage.md) has the changes, and what each gained.

**The promise is still missed** in a cold start, a split, its heal, and a reboot of every lab.

## Simulated

Each lab has 400 copies of 2 MB. The two runs of 6,000 are of one seed, at about c1b5c2ff, which is before holders ceased to look for labs behind a cut. They have 40 campuses, and a tenth of their nodes are labs.
Each took about 50 minutes of one core, and 5 GB. **The second and third seeds were not run,** for want of time and memory. The simulator's profile is flat, so there was no easy way to speed it up.

| `shocks` | 1,200 nodes before, seed 1 | Seed 2 | 1,200 nodes now, seed 1 | Seed 2 | 6,000 nodes |
|---|---|---|---|---|---|
| Cold start | 4,471 | under 5,000 | 4,629 | 4,550 | **5,911** (10) |
| Restart with full stores | **5,740** (7) | **5,520** | 4,298 | 4,407 | 2,975 |
| A crowd | 3,042 | under 5,000 | 3,014 | 3,044 | 3,127 |
| A fifth is lost | 4,107 | under 5,000 | 4,016 | 4,295 | 4,101 |
| It returns | 4,895 | under 5,000 | 4,438 | 4,386 | **5,223** (1) |
| A split | **5,252** (9) | **6,596** (8) | **5,154** (1) | **5,237** (3) | **5,770** (19) |
| It heals | **5,798** (22) | **7,174** (14) | **5,656** (8) | **5,824** (33) | **6,169** (84) |
| Every lab reboots, and a vouch | **11,967** (267) | **11,101** | **6,890** (137) | **6,917** (169) | **6,958** (503 of 677) |

The runs of 1,200 have five campuses, and 240 to 275 labs. "Before" is b0df8154. "Now" also has the overlay's changes of the same day: the restart's gain is mostly that sessions survive it.

| `consortium`, 6,000 nodes | |
|---|---|
| Cold start | **6,751** (5) |
| Restart with full stores | 3,349 |
| Churn | 2,259 |
| A crowd | 4,220 |
| A site is lost | 4,043 |
| It is written off | 4,524 |
| A split | **7,810** (47 of 536) |
| It heals | **5,233** |

The busiest node of that split was a leader, with 2,800 on its lists and 900 each on pulls and lookups. That of the cold start was one too, in a late wave, with 3,300 on its lists.
In the reboot the median lab is over the limit as well. A third of it is holders, who still have the split's extra copies to tell of, and two fifths of it opens sessions.

| Other cases | Before | Now |
|---|---|---|
| A patch night among 70 nodes, the mean and the worst of eight seeds | 5,300; 6,012 | **5,230; 5,647** |
| Fifteen power cuts nine seconds apart among 24 labs, three seeds | 6,693 to 8,259 | **6,781 to 8,585** |

## On real processes

One run each at 65f185e0, on two cores of a busy machine.

- **Forty labs with no blobs** kept the limit through a cold start, a lost campus, a split, a heal and a restart of all. The worst minute was 3,464 by the kernel's count.
- **With 20 clones of one lab's image** every answer was right, but the busiest other lab took 2,789, **5,635, 6,214,** 3,134 and 3,984 in five spans of 15 s. That is its pulls and its lists, as the leader to which all the clones report.

## Storms

Of 1,400 fresh storms five broke a promise. None gave a wrong answer or lost a blob. 800 ran on a tree just before 65f185e0, 250 on that, and 350 on 3d2a672f.
The last change, which sends records to the leaders again under a standing vouch, came after them, and has only the stories of vouches behind it.

| Seed | Tree | What broke | What is known |
|---|---|---|---|
| 73148 | Before 65f185e0 | Traffic dies down | Tight stores with 20,000 blobs still made a few copies a minute. Not traced. |
| 73798 | The same | A blob on an island had two copies in reach for 61 s | Its holder knew that throughout. Why repair found no taker is not traced. |
| 75135 | 65f185e0 | A put was answered late, under a flapping cut and loss | Not traced. |
| 77151 | 3d2a672f | A lab in reach counted as away for a minute | It lay beyond the view, and was known only by another's word. Its lookup was half a minute late, probably for want of room. |
| 77276 | 3d2a672f | A deletion left three copies | A store that faults had filled was deleting hundreds of copies, probably to make way, and the judge found that it had no need. [Its room had just come back](../bugs/a-copy-made-way-for-nothing.md), which is mended. |
