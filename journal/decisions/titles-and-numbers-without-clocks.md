# Titles and edition numbers without clocks

At cf50dd8 a title could be claimed twice: in a gap, or when a claim that had been refused turned up later. Readers then chose among
the rivals, by a rule that had been patched four times. And a publisher in doubt took its edition's number from the keepers' clocks, so after
fast clocks a later edition could lose to an older one. Two tests that were expected to fail showed the first, and the manual admitted the second.

## Who has a title

The cause was that the claim was both the attempt and the result. A note that was refused may still turn up, and nothing told it from one that had won.

| Option | Verdict |
|---|---|
| No claims: a bare title is the authority's grant | Certain, and the least code. But `publish --name tides-101` would need an operator, and every existing title a grant from a key that no node has. |
| Each edition says that it was signed under an acknowledged claim | Old records say nothing, so they need a second rule. And the owner's correction under its full name would not reach the bare title. |
| A second note, "my claim was acknowledged" | No existing course has one, so a rival that posted it would take the title. |
| Paxos over notes | Certain. It needs two labels, since a proposal can be buried under 32 later ballots of its author. |
| **Racing counters, and then the claim as it was** | Chosen. One label, and the key says all. |

Only the winner of the race posts a claim. So a claim is true whether or not it was acknowledged, and old claims mean what they meant. No format changes.
`names/bid.go` has the argument in three lines. The intents, and their two minutes by the clock, are gone. Of several racers one now always wins, where all could give way.

Simulated, with two to four racers, a fifth of the notes refused, and those showing in half of the listings: 5,000 races had exactly one claimant each.
With a lead of one in place of two, or without storing a listed step again, the same test fails within 100 races.
A first version failed one race in 453 the other way: two bidders each saw the other's refused step, and both said 409. A lead of one is now *retry later*.

A first claim costs one more note and two more listings. Measured on four busy local nodes, it takes 47 to 56 ms in all.
A bidder that stores its second step and never returns keeps the title, as one that stored its claim always did.

**What was kept, against the first plan.** Readers were to refuse any title with two claims. But format 4 may have left a refused claim beside a true one, and those titles
must open as before. So ten lines remain, with one listing, where there were 35 with one for each rival. Publishers use the same function.
The package as a whole grew from 843 lines to 1,064: the race is longer than the intents were, and conditions, earlier editions and full disks are new.

**In a gap** the node makes no new claim, and neither does `POST /v1/notes/`. Keepers still witness one. They cannot tell it from that of an owner who remembers its title and puts a lost
claim back, and without that the title would be dead for good. So a modified program could still take a title whose claim was lost.

## Which edition is later

| Option | Verdict |
|---|---|
| In doubt, jump to the keepers' time | The fault. |
| Go on from the node's own memory | Wrong once the credential has been used on another machine, or the disk restored. |
| Jump to the date of the last write-off | Dates rise by as little as a millisecond after a fast clock, so two write-offs can give one number. |
| Always need a quorum's listing, and in a gap begin a range for each write-off | Built first. Two fault tests on real nodes failed: after four of 13 machines died together, puts went on and a course could not be mended. |
| **The same, but a process that signed the last number may count on from it** | Chosen. Its memory, unlike a disk, cannot be an old copy. |

Both sides of a cut can take puts, and no message passes between them. So only a clock could order two editions that different processes sign there, and a process that has just started must wait for a read quorum.
That is the price: where keepers are not spread and a campus is off, its puts succeed and its editions do not. Outside a gap, numbers no longer jump after a write-off.

**A wrong guess.** The range was first chosen by counting the write-offs that a node has. A test on real nodes emptied every disk twice, and gave two editions one number:
write-offs are never given again. Each order now ends in its ordinal, and the count is the greater of the two. Keepers tell their count with each listing, in the place of their clock,
and a node that knows of fewer than they do calls the listing doubtful.

There is room for 12,949 write-offs, and 100,000 editions of a course between two.

**What is left.** Nothing in reach tells of an edition that a running clone signed beyond a cut, or that only restored keepers knew, until their write-off. Publishing must go on in a gap.
So a number in doubt still rises to the time, as far as the first range, which orders those two cases under sound clocks. Within a range it cannot, where cf50dd8 did.

## How later features fit

The record is as it was. Fields may follow it, and this version opens such a record unconfirmed and signs no successor. So a field can change where the newest edition is found, and no older node gives a wrong answer.

| Feature | How |
|---|---|
| Title, description, lecturer; a catalogue | A signed note under a label of its own, and one under the catalogue's. Opening a course needs neither. |
| List the editions | `names.Editions`, which now pages through any number. |
| Go back | Publish the old key again. `?edition=ID` opens any edition already. |
| Withdraw an edition | An empty note `withdrawn/TITLE` with its number, which `Editions` and `Edition` heed. If it is the newest, go back first. The check of ranges must still count it. |
| Withdraw a course | An edition whose key is zero. Older nodes find no such blob. |
| A second publisher | A field in the owner's record names it. Its records and numbers lie under the same labels, so the highest number of either wins. The full name stays the owner's. |
