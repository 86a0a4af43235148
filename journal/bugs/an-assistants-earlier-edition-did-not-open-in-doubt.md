# An assistant's earlier edition did not open in doubt

**Who found it.** An independent test of students' laptops, on real processes of ff820281.

**How it showed.** Through a public site, where no listing is complete, an address that was pinned to an assistant's earlier edition got 503. So a player broke at the next edition. A gap did the same.

**Cause.** The assistant's records were looked at only once a complete listing had ruled out the owner's, and only if all could be read.

**Fix.** An edition that is found among the records in reach opens. Only its absence takes a complete history.

**Cost.** In doubt, each such request lists the course's records.

**Test.** `TestAnAssistantsEarlierEditionOpensInAGap`.
