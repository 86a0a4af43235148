# Dead labs counted as closed, and closed ones as down

**Found by** an independent test of copies and closing labs, on real processes.

**How it showed.** A lab with the hours 09:00-17:00 died at 09:56, and `health` said that all was well. Labs that closed early on Saturday, as they were told, were "down", with the advice to write them off. `open-hours = "08:00-20:00 Mon-Fri"` was read as open round the clock on those days.

**Cause.** A timetable reached other nodes only as the hours that are closed on most days. Three places then judged a silence by rules of their own, and none asked whether the lab should be back by now. The parser gave hours without days to every day, and days without hours the whole day.

**Fix.** A lab that was told its hours puts its present or next closure into its heartbeats, and partners log that. `Habit.IsClosed` is the one rule: the lab went at closing time, and is not yet due back. Repair uses the same closure.
A lab that has only learnt its hours is due back when its fellows are. One that shares no blob with anybody is closed only while no nightly lab of its campus runs. Days after hours that had none are refused.

**Cost.** Eight bytes in such a lab's heartbeats. One that is over 20 minutes late in the morning is reported as down.

**Tests.** `TestALabIsClosedOnlyInTheHoursThatItWasTold`, `TestALabThatHasLearntItsHoursIsClosedUntilItsFellowsOpen`, `TestALabTellsItsPresentOrNextClosure`, `TestMistakesInHoursAreNamed`.
