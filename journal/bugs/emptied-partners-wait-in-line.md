# A holder counted the copies of emptied disks for minutes

**How it showed.** In a sweep of fresh storms at 9c462fe, seed 12004670 broke "nothing lost": a blob had one copy in reach for 66 s, while a keeper had room. The storm has 20,000 blobs, and grows from 38 laptops to about 120 while cuts flap and campuses are reimaged again and again.
Its replay takes a quarter of an hour, and needs that commit.

**Cause.** The judge is right. The last holder took the blob for safe, since it counted copies on disks that had been emptied, at 137, 209 and 213 s. A replay with prints showed it still counting all three at 260 s.

Only a heartbeat's digest begins the comparison that finds such a loss, and heartbeats wait for room under the ceiling. The first of those partners was followed until 200 s:

- The holder's ceiling was full, so it had only its reserve, of 700 B/s. Its partners grew from 40 to 91, and 50 to 78 of them were due at once for most of that time.
- All those of which there is news are due at time zero, and go in the order of their ids. Each flap and each newcomer brings more. The three emptied partners had high ids, and this one got no heartbeat for 56 s.
- Meanwhile `presume` took the view's word that it was back, so its 6,000 old copies counted as live.
- When its turn came, it had no room itself, and said "later". That counts as heard, and puts it behind all that have news.

**Fix.** Partners that have restarted, and whose copies count, are asked before all others. Among those that are due together, the one that was asked longest ago goes first, whatever its id.

**Cost.** No more heartbeats are sent, but other news waits behind those partners. An independent check kept every ceiling full through restarts: the slowest holder noticed a death 3 s later on average, and 13 s at worst (simulated, 16 pairs).
It found no starvation, but reckons that some 47 partners that stay restarted could take the whole reserve. No message or format changes.

**What it does not show.** The line is no shorter, and a partner that has no room itself can still say "later". The change deals seed 12004670 anew, so that storm proves nothing now.
To check a restarted partner's copies outside the ceiling would cost upkeep, and not to count them until then would cost needless copies after each power cut. Neither was tried.

**Test.** `TestEmptiedPartnersAreNoticedThoughACutFlapsAndCeilingsAreFull`. Among 32 labs a cut flaps, ten ceilings are kept full, and two of those ten disks are emptied. Without the fix a blob has two copies a minute later, and a holder still counts an emptied one.
With it all eight seeds pass (simulated). The story shows the stale count, but was not traced to the same steps as the storm.

## A partner that keeps saying "later" (partly open)

A change to repair dealt the story's seeds anew, and one of the eight failed. On 48 seeds, three failed before that change and three after it. In all three of the latter, the holder knew of the restart, and the emptied partner refused every heartbeat that reached it.
After the second refusal, up to 64 shared blobs are now checked without its digest, in one call that waits for no ceiling. That is 2 KB at most, for each partner and restart.

One seed of the 48 (16) still fails, and has not been traced. The whole cure is that the watch on copies never waits for the ceiling, which belongs with one account for all upkeep.
