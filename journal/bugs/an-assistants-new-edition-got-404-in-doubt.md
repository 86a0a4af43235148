# An assistant's new edition got 404 from a node that was in doubt

**Found by** an independent test of the promises, on real nodes under faults. v0.3.1 has it too.

**How it showed.** A follower whose name was unconfirmed said that an edition did not exist, 3.5 s after an assistant's publication of it had been acknowledged. The address named that edition.

**Cause.** The owner's own series rightly lacked the ID. The node then looked among all editions up to the newest that it knew, from its cache, and took that list for all that there are.

**Fix.** An ID whose number lies beyond the newest edition in reach is absent only if that edition is confirmed. Otherwise the answer is 503. A page's remembered lookup is not used for such an ID at all.

**Tests.** `TestAnAssistantsEditionIsNotDeniedByAReaderThatIsInDoubt` and `TestALookupOfAMomentAgoDoesNotSpeakForALaterEdition`.
