# A retirement took more than it had listed

**Who found it.** An independent test of the core of ff820281. The thief's case was known from a reading.

**How it showed.** `course retire notes --all` said that no edition was left to retire, and then retired all, if the course had only its full name. And after `authority replace`, the owner's next retirement freed what the thief had retired, unlisted.

**Cause.** The plan looked up the bare title, and the retirement went to the full name. Nothing tied the two together, and the plan also took an incomplete history. It left out whatever any record called retired, though a replaced key's release no longer counts.

**Fix.** Both find the course as signing does. A plan is complete or refused, and names an edition whose record is lost by its number. It leaves out only what the present key has retired.
The command and the page send the numbers that they have shown. The node plans again, refuses if another would go, and signs only on top of the record that it planned from. A list of numbers, unlike the newest edition's ID, survives a repeat after a lost answer, and an assistant's edition that stays.

**Cost.** A retirement reads the history twice. It waits for an old record that is out of reach, even one that goes.

**Tests.** `internal/course/names/plan_test.go`.
