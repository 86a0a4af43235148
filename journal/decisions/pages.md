# A page resolves its name once, and its folder is read ahead

**The problem.** An independent test opened a page of 100 files, 1.7 MB together, with six connections and campuses 60 ms apart. It took 3.6 s on campus and 5.7 s at home, against nginx's 1.3 s and a floor of 0.26 s.
With every file cached it still took 2.3 s. Each request by name was a quorum read, which first waited for the one under way, and each file then cost two round trips, or four from home.

## Where the edition is kept

| Option | Verdict |
|---|---|
| Let a confirmed name stand for a minute | The prototype. It says `confirmed` of an edition that has been superseded, and a reload gets the old page. |
| Send the window to `NAME/@editions/edition-ID/` | That path never changes, so a reload and a bookmark would keep the old edition for ever. It also adds two levels, which breaks a link to `../other-course/`. Not built. |
| A cookie | A sandboxed page is another site to the browser, and sends none for its own files. |
| `Referer` | Such a page sends no path in it. |
| **The ID beside the pass: `NAME~PASS~ID/PATH`** | Chosen. Relative links inherit it, and the depth is as before. A window always has the name looked up, and is sent on if the ID is old. |

At a course's own origin the paths belong to the page, so there a cookie does carry the ID. All of that origin's windows share it, so it lasts ten seconds, and a range ignores it.
Our first cookie lasted as long as the browser. A test then showed a quiz whose script never saw its new questions.

A page's files still need to know that their edition is not withdrawn. They take the word of a lookup of the last ten seconds, unless the node has since served a later record. So they never say `Driftwood-Confirmed: true`.
Addresses that name an edition in the documented ways have it looked up each time, as before: a program may have just withdrawn it.

A first opening makes two lookups, one on each side of the redirect. The second runs while the page and its folder are fetched. A ticket could spare it, but another client could take that ticket after a new edition.

## What is read ahead

| Option | Verdict |
|---|---|
| What the page's text names | The browser has those as soon as we do, and scripts and styles name most of the rest. Not built. |
| The neighbours of each file that is asked for | Two or three round trips for each folder in turn (reckoned). Not built. |
| **The small styles, scripts, fonts and pictures beneath the page's folder** | Chosen: 4 MiB and 384 gets at most, for 1.5 s, one page at a time. |

On a slow link the guesses would only hold up what is needed, and six connections fill it anyway. So a link that brought little in that time is left alone for a minute.

The node used to let only eight bodies wait for its cache, whatever their size. A hundred small ones arrive together, and most were dropped and fetched again. The bound is now on their memory.

## `fetch`

A walk listed 16 folders ahead at each level, but only once it had reached that level. It now lists all that is beneath those 16, which a folder's count bounds. A download has 256 gets under way, and a publisher still 64.

## Measured

The rig is an independent test's, on real nodes with fresh files. Each figure is the median of eight pages or four fetches, in seconds. nginx takes 1.3 to 1.4 s for the page.

| On campus; at home | A page | The same, cached | `fetch` of 2,000 files, 16 MB |
|---|---|---|---|
| Floor (reckoned) | 0.26 | | 1.64 |
| Before, one run on three shared cores | 4.0; 6.4 | 2.6; 3.0 | 9.3; 15.0 |
| After, likewise | 0.47; 0.80 | 0.23; 0.34 | 3.6; 3.8 |
| After, two runs on a quiet machine | 0.44 to 0.48; 0.75 to 0.76 | | 2.1 to 2.3; 2.2 to 3.0 |

These include [the way straight to the holders](a-student-at-home.md). The changes were not timed apart. By key, which never had the lookups, reading ahead and that way together took a page from 1.9 to 0.36 s on campus, and from 4.6 to 0.54 s at home.
In one of the quiet runs the slowest fetches took 8.4 and 6.5 s. Forty others were writing to that disk, and a fetch syncs a whole disk at a time, which may be why.
What reading ahead costs on a slow link was not measured. It is bounded by its 1.5 s.
