# H7: three ways in which lists of keepers froze

Found by an independent review of 7103b56. In each, dead members stayed in a list until it could not be retired, and absent keys got 503 until a write-off. All figures are simulated.

**Behind a newcomer that was catching up.** A leader asks whether a proposal could open by adding it to each voter's history. A newcomer's is empty, so its floor became the proposal's epoch,
which retired the very list that had to open it. No proposal was made until the newcomer had caught up. Such a voter now counts as it is.

**Behind two neighbours in a crash loop.** Only a list's second keeper stood in for its leader. Now any of the first six does, once it has found all those ahead of it unfit: they have restarted, or left a greeting unanswered, within 20 s.
It greets them every two seconds, and only while its own neighbour shows trouble. The story failed with runs of 0.7 and 1.5 s.

**After one death among full disks.** Keepers whose disks were full resigned until five were left, whatever their campuses. Four and one is a list that cannot be retired without the one. That failed 6 seeds of 100.
A keeper whose journal fails now stays if the rest have only one machine off their largest campus and it is a second. A leader keeps it in the next list, although it cannot report.
Holding the old list instead would have frozen it for as long as the disk stayed full. Such a keeper cannot lead, so the next one does. All 100 seeds pass.

**Cost.** A few greetings while a leader is in trouble. In a small, lopsided network a keeper with a full journal stays in its lists, as a member that is silent.

**Tests.** `frozen_stories_test.go` in `internal/sim/storm`. The first three fail without their fixes. The last guards the third fix.
