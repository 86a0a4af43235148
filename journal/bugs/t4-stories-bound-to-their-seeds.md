# T4: two stories that held only on their own seeds, and two checks that had lost their edge

Found by an independent review of 7103b56, and by an independent check of the tests that had been changed. All figures are simulated.

| Test | Cause | Now |
|---|---|---|
| `TestADrainWaitsWhileAnOldListIsInDoubt`, seed 2008 | Campuses were drawn by lot. The five machines that go away were all on one, so they were no quorum, there was no doubt, and the drain rightly ended. | The campuses are fixed. It passes on 20 seeds of 20. |
| `TestAPutThatBeganWhileTheFounderWasAloneWaitsForItsRelief`, seed 2021 and 4 more of 400 | The newcomers were laptops, which are drafted after three seconds, just as the put's time is up. It was then refused, or went ahead while the founder was the only keeper off one campus. Both are allowed. | They are lab machines on three campuses. It passes on 400 seeds of 400. |
| `TestTheSearchNoticesMistakes` | It had come to try only the rule of data format 3. | It tries both. Two of three hide some mistakes among four nodes, so those have five. |
| `TestAFalse404IsCondemnedWhereAGapIsDue` | The scene "all but one, which is rolled back" had been dropped. | It is back, and the judge condemns its 404. |

Each of the two stories still fails when the wait that it tests is taken out. The system has not changed.
