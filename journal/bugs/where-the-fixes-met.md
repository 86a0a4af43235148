# Three faults where the fixes for names and for reboots met

Each fix passed its own tests. These showed once all the consortium's cases, and all the tests, ran on the two together (measured).

- **A write-off of 3,000 machines took 31 orders, and not 30.** Its ordinal had taken the place of the hundredth id. An order's subject is now four bytes longer, which still fits a page. `orders-storm-for-ever` counted them.
- **A listing at a rebooted founder advised a write-off,** with nobody missing. It now names the gap and the vouch, as a get does. It still does not count as a quorum's, since edition numbers rest on that.
- **`publish --name` of a new course failed in a gap.** The contract says that a new title may there be published under its full name only, and we had read that as a refusal.
  `write-off-denies-later-keepers` demands success. The edition is now signed under its full name, no claim is made, and the command and the answer say so.

The check of the promises also asks for such a title by its bare name, in `emptied-all`, and counts the 503 against P60. We keep the 503: a gap may hide another's claim, which is the wrong answer W3.
