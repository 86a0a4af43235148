# Each evening's hand-over refused a few puts

**Found by** an independent test of the core, on real processes.

**How it showed.** As 30 labs handed over to three, with every machine running, 4 to 27 puts got 503 and advice to write machines off (measured).

**Cause.** A put whose keepers doubt that it can be recorded asks the leader. The leader said no for want of reports from the labs that had resigned, which still vote. It had yet to call some, and took others for silent unasked, since so many had left its view at once.

**Fix.** A leader tells of a missing quorum only once a call of its own has found some member missing. Otherwise the put asks the members itself.

**Cost.** Just after a mass failure, a put may move its body before it is refused. Not measured.

**Tried first.** Counting the members that were silent unasked as missing left one seed in six failing.

**Test.** `TestAHandOverRefusesNoPut`.
