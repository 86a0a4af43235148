# An heir counts only once it is vouched for

## The problem

Nine known false 404s were one bug. A keeper that restarted voted for its former run unless a witness objected within seconds, so silence was taken for proof that its disk was not old.
Four rounds of fixes had added witnesses, keepers that were away, standbys and a resting laptop. A review then showed that a night's test passed only by a timer: with laptops leaving every 30 s in place of 15, an acknowledged blob got 404.
No rule can tell a reboot from a restore, so one of them must cost something. It now costs time. [The manual](../../docs/design/absence.md) has the rule.

A trial of the first rule alone (simulated, 120 storms with rollbacks or clones) had given 25 false 404s with witnesses, 163 without, and 0 with this rule and no witnesses.

## How a gap after reboots is kept

A later write-off of restored machines must turn their gap into one for ever, and only if they were a quorum. So the gap must know its machines, their campuses and the quorum.

| Option | Verdict |
|---|---|
| Marks of runs, as before (32 of 5 bytes, and 4,096 more on each disk for the roll call) | Cannot say whose heirs left the gap. The prototype gave a false 404 by that: a later vouch lifted it. |
| A larger mark, with ids, campuses and the quorum | That is a configuration again, with its own merge and encoding, and about 340 bytes in every report (reckoned). Not built. |
| **Do not retire the configuration** | Chosen. It stays, *settled*. A vouch turns the heirs' hand-offs into the members' own, and it retires as any other. Reports leave its members out. The marks and their overflow list are deleted. |

Its price is growth where nobody vouches. At 32 configurations a leader stops, and puts would in time stop too. So beyond four the leader folds them into a stand-in, which is an ordinary settled configuration.
The first stand-in named nobody, and took any write-offs for its own. An independent check showed that writing off three readers then ended 404s for ever. It now names up to 24 machines.
Keeping only the latest gap was rejected: one that is already vouched for could crowd out one from the other side of a cut.

## Holes that the prototype had

- **A vouched run counted for its own clone.** "Another run on the same disk" also fits a clone that starts after a true vouch, joins a list and records keys.
  The first fix counted reboots, and let only a higher count inherit. That was wrong: a clone of an older image has a lower count. Now a node keeps its lineage, draws a new disk number when it meets a run that is not in it, and counts only in lists that it knows.
- **Orders overtake each other.** A node may have a vouch and lack the write-off before it. So the roll call leaves out machines that were written off since, and such a machine draws a new disk number.
- **A replayed standing vouch would count until its withdrawal was loaded,** at every start. So it is heeded only once the node has caught up with the orders. A withdrawal names its vouch, and no dates are compared.
- **A list could name a written-off machine by its old disk** (storm 47): its leader had the order, and the machine not yet. After a reboot it had no heir, and the order did not apply. A report now says which write-off its sender has obeyed.

## What went

Keepers that are away, standbys, the marks of lab machines, the resting laptop, the need for two campuses to retire a list or to end a put, and the flags of old formats. A configuration from an old format has its quorum as two numbers.

The 25 s before a list gave up its margin went too, and that was a wrong guess. They had also given leaders the time to learn that a silent campus was only distant: without them that story failed on 7 seeds of 8.
The wait is back for the loss of a whole campus alone. No answer rests on it. At first it also held while other machines went, and labs that closed 15 s apart then added up to a gap (4 seeds of 4).

## The model check

Restores and clones now strike any campus. The operator vouches, truly, and writes restored machines off. Any node may have the vouch without the write-off.
The excuse for clones is gone; the one that is left is a write-off that lets one side go on while another lives.

At 20 times the usual strength, the search visited up to 500,000 states in each of 24 networks. At 40 times, 196,160 walks of 3 to 24 members ran. Neither found a wrong 404, nor a doubt that the orders do not end.
The search finds each planted mistake within 2,600 states: a reboot taken for a restart, heirs that count unvouched, an heir to its clone, and a vouch for a machine that was written off.

## Side effects

Two known issues of upkeep no longer show on their 16 seeds: power cuts of 15 labs in turn, and a cut that one keeper bridges (3.1 to 4.6 KB/s, from 6 to 11). Why the second went was not traced.
