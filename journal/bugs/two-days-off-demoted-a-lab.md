# Two days off demoted a lab that has `--always-on`

**How it showed.** After two holidays with a short boot between, a campus's labs were no keepers, and `health` dropped the campus. Found by an independent test of the operator's tools.

**Cause.** Each absence takes a third off every hour's average, so two pass the threshold. To come back took three days.

**Fix.** The averages must speak against the operator's hint for three days. A lab that runs again mends them in one.

**Cost.** A laptop with a wrong hint stays a lab for three days longer.

**Test.** `TestALabMachineIsStillOneAfterTwoHolidaysWithABootBetween`.
