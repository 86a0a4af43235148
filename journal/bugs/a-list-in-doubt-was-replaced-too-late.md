# A list in much doubt was replaced too late, and then refused puts

**How it showed.** `TestATermOfPowerCutsStopsNoPut/2_campuses` failed on two seeds of six while the scrub logged after every check, and passed once it logged less. That had only dealt the seeds anew.
Traced on one of them: a fifth of the partitions refused puts, and went on refusing until a write-off. No answer was wrong. Found by that test.

**Cause.** With eight configurations in doubt, a leader added another only when a third of the members were gone, or when puts would fail without its last three voters. Those may be newcomers, with no say.
But once two campuses have restarted, each needs a quorum by itself, both for a put and to open a successor. With 12 members on each, the rule left about two deaths between the first try and too late, and none if they fell on one campus.
In that seed some leaders missed the moment, and their lists stayed at the eighth configuration.

**Fix.** A leader also adds one when two more deaths on any one campus would stop puts. To keep histories as small as they were, it begins to hold back at six, and not at eight.

**Cost.** In a long doubt on two campuses, a configuration is added for about every seven deaths, where it was nine (modelled). No format or message changes.
Three deaths on one campus between two changes can still stop puts there until a write-off, as the error says.

**Test.** `TestAListInMuchDoubtIsReplacedBeforeOneCampusLosesItsQuorum`.
