# A lagging view asked the living first

All figures are simulated.

**How it showed.** `TestAHolderThatLagsStandsInAsSoon` failed once [messages were made smaller](../decisions/less-to-say.md): a third copy came after 21 s, where 20 are allowed. With `-seeds 150` it failed 21 of 300 cases, and 10 at aa0f7947.

**The cause.** An overloaded view checks on one member in each round, and took the nearest. A neighbour that was cut off had put the living in doubt with its summaries, so the two dead, whom notices had named, were first asked after some ten seconds.

**The fix.** Members that a notice has named go first. The test then failed none of the 300.

**The test.** `TestAMemberThatANoticeNamesIsAskedBeforeNearerOnesInDoubt`, and that story.
