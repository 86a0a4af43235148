# An exam opened to namesakes on another campus

**Who found it.** An independent test of who may read what, on real processes of ff820281.

**How it showed.** An assistant at another campus opened an exam, and the lecturer's bare names then meant people of his campus. Removing her campus's logins did the same.

**Cause.** The roster kept names as they were typed, and each edition asked the door for them again as whoever made it.

**Fix.** The door says which campus a name is of, and the roster keeps that. The list is printed with its campus for a publisher elsewhere. In a roster of ff820281, the names stay with whoever has their keys, on the campus of any member that has made one of its envelopes. My first try went by the last one's maker alone, and an independent test showed an assistant who had published while the door was down. If no key fits, and the makers differ, the names keep their keys, with a warning.

**Cost.** If a campus gets a provider of its own, bare names of an existing course stay with the old one. Write the campus before them to move them.

**Test.** `TestANameKeepsTheCampusOnWhichItWasListed`, `TestANameOfFormat7StaysWithWhoeverHasItsKey`.
