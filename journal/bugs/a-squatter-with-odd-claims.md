# A squatter outlasted the takedown of its claim

**How it showed.** A squatter gave its claim a serial other than 0. After that claim's takedown, nodes that had opened the name still served the squatter's course as confirmed, and the lecturer's node got 409.
With 40 claims, of which a listing shows 32, the title stayed blocked for good. Found by an independent check of the clients.

**Cause.** Any note under the label counted as a claim, but a reader asked only whether the usual one was down.

**Fix.** An author's claim is its first key under the label, which a listing always shows. Once that is down, keepers, witnesses and readers count none of its notes there, and take no more.
A witness reads on past a page of claims that are down.

**Cost.** A publisher whose claim was taken down cannot claim that title again. One that keeps posting higher serials must be revoked first. No message changes.

**Tests.** `TestAReaderLeavesASquatterWhoseOddClaimIsTakenDown`, `TestATitleIsFreeThoughItsSquatterHasClaimedItPastTheEndOfAListing` and `TestWhoMayFileANote`.

**Its intents.** A second independent check kept the title blocked with intents that were dated ahead, and by merely repeating the refused `publish`. Intents no longer count once their author is revoked, or its claim is down.
`TestTheIntentsOfOneWhoCannotClaimBlockNoTitle` shows it.

**Offline.** That check also saw a reader go back to the squatter once it could list no claims. A node now forgets the owner as soon as it sees its claim down (`TestAReaderThatGoesOfflineDoesNotGoBackToASquatter`).
One that goes offline before it has opened the name again still serves the course that it had, marked unconfirmed.
