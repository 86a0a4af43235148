# Each attack, its defence and its test

This is the full list as it stood at 19e5690. [The page on security](../../docs/design/security.md) has the model, and what is not defended.

## Against anybody

| Attack | Defence | Shown by |
|---|---|---|
| Sending wrong bytes | The reader's node checks the hash before the first byte leaves, and the Go client checks again. | Promise [S1](../../docs/promises.md) |
| Forging, altering or replaying a datagram | Each is authenticated as a member's. Any other is not delivered, and draws no larger reply. | `internal/link/attack_test.go` |
| Flooding a node with hellos, which open sessions | Each bears a MAC under a secret that only members have, so a stranger's cost no signature check. | `TestAStrangersFloodCostsMembersNothing` |
| Flooding its TCP port with tiny frames, or ending its tunnels with stray UDP | Small frames are read by turns, 20,000 a second in all. Only UDP from an address that it has sent to ends a tunnel. | `TestTinyFramesAreReadNoFasterThanTheyCanBeJudged`, `TestANeighboursUDPKeepsNobodyFromTCP` |
| Reading blobs or keys off the wire | Everything is encrypted, under keys that are thrown away, except the gossip in a first contact. | `TestAKeyIsNotOverheardOnFirstContact` |
| Aiming bodies or replies at a victim | A session serves only an address that has proved that it receives. | `TestABodyCannotBeAimed`, `TestAHelloFromAVictimsAddressGetsNoKeyAndLittleElse` |
| Forging, undoing or replaying an order of the authority | Orders are signed. Only a withdrawal cancels another, the standing vouch that it names. A write-off names its machines, and has a date. A vouch, and a fresh start after a write-off, hold only for the runs that they name. | `internal/orders` |
| Using a spent or withdrawn token after the authority is restored | Open tokens [go on hold](../../docs/guide/recovery.md#the-enrolment-server-is-down) in any copy of its folder, and after a reboot. | `TestARestoredFolderHonoursOnlyNewTokens` |
| Posing as the authority | An invitation's token pins its key, and the token's secret is sent only after that is proved. | `TestAnImpostorIsNotToldTheSecret` |

## Against a reader

These hold against publishers too. [The last review](readers.md) lists every message that a reader can send, and what was tried with it.

| Attack | Defence | Shown by |
|---|---|---|
| Taking part in storage | It may ask for bodies and votes, and offer what it has read. Any other call or reply of its is ignored. | `TestAReaderCanChangeNothing` |
| Publishing | Holders check the right in the sender's certificate. | `TestHoldersRefuseAReaderWhoseOwnNodeDoesNot` |
| Posing as a keeper | Its claim to be one is ignored, since its certificate lacks the right. | `TestOnlyAMemberThatMayStoreIsBelievedToBeAKeeper`, `TestAMemberThatMayNotStoreKeepsNothing` |
| Handing out false lists of keepers | A laptop copies its list only from a keeper. A lookup goes past a reader that lists itself, or whose list was of no use. A list that spans too much of the ring is not remembered, and a reader's is confirmed by a keeper before copies go to it. | `TestAReaderCannotCaptureALaptopsListOfKeepers`, `TestAReaderThatOwnsAKeyCannotNameItselfItsKeeper`, `TestOneAnswerCannotSpeakForTheWholeRing`, `TestCopiesAreNotSentOnAReadersWord` |
| Becoming another node's address, by passing its calls on | A hello signs the address that was dialled, and a node takes only those that were sent to its own ([why](relays.md)). | `TestAReaderCannotBecomeAKeepersAddress` |
| Lying to a node about that node's address | A node believes only its configuration, a member at a `--join` address, or two keepers. A guest, which cannot be dialled, takes only a keeper's word that it can, and a member whose lookup goes unanswered asks keepers again. | `TestAHelperCannotGiveANodeAnotherAddress`, `TestAReaderCannotMakeAGuestAMember`, `TestAMemberInDoubtAsksAKeeper` |
| Offering a blob that it has read, and sending it slowly | After half a second at under 1 MB/s, holders join in, however busy. | `TestBusyHoldersHelpAReaderOnlyOnceItIsSlow` |
| Choosing a place on the ring, or having many | The authority draws ids at random, one for each use of a token. | `TestATokenIsUsedNoMoreOftenThanItSaysEvenInARace` |
| Making a node wait for others, or pass them over | One reader can raise its campus's time-out only a little. Silence at an address that a lookup named counts against nobody. | `TestOneReaderCannotStretchItsCampusTimeout`, `TestAnAnswerThatGoesAstrayMakesNobodySilent` |
| Using up a node's budget for retries | Lookups that it makes or passes on for others have a budget of their own. | `TestLookupsForOthersLeaveTheNodesOwnBudgetAlone` |
| Inventing peers | A node asks after 16 of one member's inventions, and then after one in 10 s. | `TestInventedPeersAreSoonNoLongerAsked` |
| Aiming lookups or tests of reachability at a victim | The victim gets at most three times the attacker's own bytes, which is QUIC's limit too. | `TestLookupsCannotBeAimed`, `TestDialBacksCannotBeAimed` |
| Flooding a node with handshakes | Past 100 forgeries a second a caller must prove its address, and forgers are ignored. At most 256 of a member's true hellos a second are checked, or three in a flood of many members, and four of its answers to each call. | `TestAFloodCostsFewSignatureChecksAndLetsMembersIn`, `TestAMembersFloodOfHellosIsMostlyDropped`, `TestACalleesFalseWelcomesCostFewSignatureChecks` |
| Using up a node's allowance for maintenance | While that is short, one reader's gossip may take a sixth of it. | `TestAReadersGossipCannotUseUpTheCeiling` |
| The same, by hundreds together | All readers together then get a third of it. Beyond that they are answered briefly, and take no room from other work. | `TestHundredsOfReadersCannotUseUpTheCeiling` |
| Filling a node's tables of calls, lookups or sessions, by hundreds together | A member's share shrinks as a table fills, and some is always left for the next. Readers' calls take no room from publishers' or keepers' ([figures](../bugs/s7-many-readers.md)). | `TestHundredsOfMembersCannotDeafenAKeeper`, `TestHundredsOfPeersCannotKeepANodeFromPassingLookupsOn`, `TestHundredsOfMembersCannotPushOthersSessionsOut` |
| Keeping all of a holder's bodies open, by pulling a little of each | Once 224 of its 256 files are taken, readers that hardly pull lose theirs, and may open none for a second. From 252 on, so does the reader that has most, until 224 are left. | `TestAFewReadersCannotKeepAllOfASourcesBodiesOpen`, `TestBusyReadersCannotKeepAllOfASourcesBodiesOpen` |
| Freeing a call's place while its work goes on | A call counts until it is answered, or its caller has been silent for two seconds. | `TestACallerCannotFreeThePlaceOfACallThatIsAtWork` |
| Saving up the allowance for maintenance with empty datagrams, to spend it at once | At most three full datagrams' worth of them is counted with a message. | `TestAReaderCannotSaveUpACostWithEmptyDatagrams` |
| Filling an uplink with replies | Beyond three times what it sends, a reader may draw 2 MiB of them a second, and all readers together about twice that. | `TestAReaderCannotFillTheUplinkWithReplies`, `TestAReaderCannotFillTheUplinkWithRepliesThatComeLater`, `TestHundredsOfReadersCannotFillTheUplinkWithReplies` |
| Keeping a holder hashing | A reader may have 256 MiB of bodies opened in vain, and then 64 MiB a second. Beyond that its transfers wait, and much sooner if a crowd does the same. | `TestAReaderCannotHaveAHolderHashWithoutEnd`, `TestHundredsOfReadersCannotHaveAHolderHashWithoutEnd` |
| Slowing a holder for others | The uplink is shared out by member, and false reports of congestion slow only the liar. | `TestFalseReportsDoNotSlowAHolderForOthers`, `TestManyStreamsEarnAReaderNoMoreOfTheUplink` |
| Keeping a holder's bodies open, by hundreds that drip | While files are short, uploads that are pulled at under 16 KB/s are ended. | `TestHundredsOfReadersCannotKeepASourcesBodiesOpenByDripping` |
| Ignoring or denying loss | Once it crowds another out, it gets half of what others have seen the link carry ([figures](hogs.md)). | `TestAReaderThatDeniesLossIsHeldToItsShare`, `TestAReaderThatIgnoresLossIsRationed` |
| Asking for a large takedown again and again | Pages of orders wait for the ceiling. Lists of keys, and answers to queries, count as a client's request, and are held only to the share of replies. | `TestAReaderCannotDrawALargeTakedownBeyondTheCeiling` |
| Withholding orders, or passing them on slowly | Partners are drawn at random, and a waking node asks three. It keeps to one only while half of each page is new. | `TestOnePartnerThatWithholdsOrdersCannotFoolASleeper`, `TestAPartnerThatDripsOrdersCannotKeepANodeBehind` |
| Claiming to have takedowns that it never sends | For 10 s after a node has started or learnt an order, or two minutes if that took down many keys, that can delay a get by 1.5 s, and shows the liar 16 bits of its key. | `TestAClaimToALongBookHoldsANodeUpOnlyForAWhile` |
| Hiding an order, by passing on others whose digests agree | A digest of orders is 128 bits of SHA-256. | `TestAPartnerCannotHideAnOrderBehindEqualDigests` |
| Asking for orders until there is no room for news | Asks cannot overdraw the ceiling, and single orders pass even when it is full. | `TestAFloodOfAsksNeitherOverdrawsTheCeilingNorStopsOrders` |
| Going on with a download after its own revocation, or the blob's takedown | The order ends the tickets, and their transfers. | `TestARevokedMembersTicketsEnd`, `TestATakedownEndsTheUploadsOfItsBlob` |
| Listing keys | Only a course's notes are listed, and only to one who knows its name. | `TestAReaderCannotListKeys` |
| Naming another reader as a keeper, so that it is sent keys | A request for a keeper leaves only once the callee's certificate has shown that it may store. | `TestTwoReadersCannotLearnAKey` |
| Probing what another has read | A node offers a cached blob only to those whom a holder has sent. A holder names two recent readers, only of a blob that three have read within a minute, and at most twice a second to one member. With `--private` a node is never named, and asks no other reader. | `TestAReaderCannotProbeWhatAnotherHasRead`, `TestReferralsAreRationedAndSpareWhoeverOptsOut`, `TestAPrivateNodeAsksNoOtherReader` |
| Filling the authority's disk | A member may renew its certificate ten times a minute. | `TestAMemberCannotRenewWithoutEnd` |

## Against a publisher

| Attack | Defence | Shown by |
|---|---|---|
| Hiding a key behind made-up ones with the same digest | Digests are sums of 2,048 bits, which nobody is known to be able to match. | `TestATwinOfAKeyDoesNotHideIt` |
| Stopping repair by naming false holders | Unless that publisher's own put has just made the copy, a holder that is named counts only on its own word. | `TestAPublisherCannotStopRepairByNamingFalseHolders`, `TestOnePublisherCannotNameTheHoldersOfAnothersPut` |
| Stopping repair by sending a false body slowly | Senders share no transfer. | `TestAPublisherCannotStopRepairByDrippingAFalseBody` |
| Filling the key indexes, so that puts stop | No publisher may bring a keeper more records than it leaves room for. A restart does not renew that. | `TestPutsWorkAgainOnceAPublisherThatFilledTheIndexesIsRevoked` |
| Keeping a holder hashing, by putting what it has | Beyond a quota its requests wait. | `TestAPublisherCannotHaveAHolderHashWithoutEnd` |
| Taking all of a keeper's places for puts | One that has under an even share gets more places, or one of the greediest's. | `TestTwoPublishersCannotTakeAllOfAKeepersPlaces`, `TestFortyPublishersCannotTakeAllOfAKeepersPlaces` |
| A hostile manifest, or taking another's course name | Names, depths and sizes are bounded, and editions are signed. Keepers take a note only from its author, and no second claim to a title ([limits](../../docs/design/courses.md)). | [courses.md](../../docs/reference/protocol.md#manifests) |
| Backdating an edition after being revoked | An edition needs two keepers as witnesses, and their links refuse the revoked. | `TestAThiefAndAKeeperCannotFileAnEditionAfterTheRevocation` |

## Against a keeper

A *history* is a keeper's account of which keepers have had a stretch of the keys. A *note* is a small signed blob that names a course's edition.

| Attack | Defence | Shown by |
|---|---|---|
| Forging votes, to cause a 404 | A 404 needs three keepers of the key that are on their own lists, and everybody on those lists must have been asked. Any that has the key overrules the rest. A put leaves any one vote out. | `TestOneKeeperCannotCauseA404WithTheVotesOfFarKeepers`, `TestAKeeperThatHasCapturedALaptopCannotProveAKeyAbsent`, trial `hostile` |
| Forging a history | It is heard only on keys that it, or its hearer, may lead. A configuration that could not be retired without it is taken only if two other keepers have it too. | `TestAKeeperCannotBloatOrWedgeHistories`, `TestAKeeperIsNotHeardOnTheWholeRing` |
| Forging a history that no write-off could overrule | One with no open configuration is refused. So is an epoch above the seconds since 1970, so a higher one can always be made. | `internal/sim/storm/forgery_test.go` |
| Making up notes, or crowding out a course's editions | A note is recorded, and listed on one keeper's word, only with its [proof](../../docs/reference/protocol.md#notes). | `TestAKeeperCannotCrowdOutANote`, `TestNoMemberCanBlockACourseWithForgedNotes`, `TestAKeeperCannotHaveForgedNotesPulledFromIt` |
| Claiming a title that is taken | It finds no witnesses. If it found them beforehand, nodes that have served the course keep to it, and the rest answer 409 until it is revoked. | `TestNobodyWitnessesASecondClaimOrAnothersNote`, `TestAHoardedClaimSparesACoursesReadersAndEndsWithItsAuthor` |
| Filling a table, or wasting another keeper's work | Each has [quotas](../../docs/design/security.md#rogues). Keepers' word never fills the last sixth of the key index. | `TestAKeeperCannotFillTheKeyIndex` |
| Listing the network's keys | A keeper lists its keys only to those that keep, or kept, the keys around it. | `TestAKeeperCanListOnlyTheKeysNearItsPlace`, `TestAMemberThatKeepsNothingCannotListKeys` |
| Forging a list or a gap that outlasts its revocation | A node that knows its keepers takes only lists that can be retired without their teller, or once that is revoked, and only gaps that its own orders explain. Anything else needs a second keeper's word. | `TestNoListThatARogueLeaderMakesOutlastsIt`, `TestAForgedGapDoesNotLastAfterALargeWriteOff` |
| Staying on after it is revoked | Its copies count for nothing, and are replaced without the usual wait. | `TestARevokedKeepersCopiesAreReplacedAtOnce` |

## On the node's own machine

| Attack | Defence | Shown by |
|---|---|---|
| Another site's page calls the API | The API refuses foreign `Host` and `Origin` headers, and all embedding, of `/files/` too. Published pages run in a sandbox. | [api.md](../../docs/reference/api.md#who-may-call), `TestAnotherSiteCanLinkToACourseButNotEmbedOrTimeIt` |
| Another login calls the API | It may read. For anything else the node asks the kernel whose socket is calling. | `TestAnotherLoginMayOnlyRead` |
| Another login fills the node's memory | A header's lines are bounded, and orders are listed only once there is room. | `TestAHeaderOfManyLinesIsRefusedBeforeItEnds`, `TestOrdersAreListedOnlyOnceThereIsRoom` |
| Another login answers in the node's place | systemd holds a service's port. On Linux a command also [checks whose port it is](../../docs/reference/api.md#who-may-call), before it sends a change or the token. | `TestThePortThatTheServiceManagerHoldsIsNeverFree`, `TestAnotherLoginAtTheAPIsPortAcknowledgesNoPutOfRoots` |
| A published page times its files, to learn what the node has read | Its scripts run only with the [reader's consent](../../docs/reference/api.md#published-web-pages), which no published page can give. | `TestAPageCannotProbeWhatItsNodeHasRead`, `TestAReaderAllowsACoursesScriptsAndTakesThatBack` |
| Another login holds hundreds of slow downloads | A quarter of the files and the disk that clients may hold is kept for the node's own user. | `TestAnotherLoginsDownloadsLeaveRoomForTheOwners` |

## Quotas

A node logs the member that uses up a quota marked *.

| Quota, for each member at each node | At once | Then |
|---|---|---|
| New key records from a publisher * (a note counts as 17) | 1,000,000 | 100 a second |
| New key records from a keeper, beyond the count that a second keeper confirms * | 400,000 | 100 a second |
| Runs of partitions that its reports add * | 256 | 12 a minute |
| Reports that need witnesses * | 32 | 6 a minute |
| Unknown holders that it is the first to name | 256 | 3 a minute |
| Sound copies that it has hashed again * | 16 | 6 a minute |
| Bytes of copies that it asks to have stored again, which are hashed | 256 MiB | 64 MiB a second |
| Copies that it has checked, whose bytes count in the row above | 1,000,000 | 4,096 a second |
| Times that its leader stops to wait for it | 16 | 3 a minute |
| Lookups of a key's keepers in its stead | 100 | 10 a second |
| Lookups on the ring that it has under way here | 256 | As they end |
| Calls to it on a false rumour that it has restarted | 3 | 1 a minute |
| Referrals to other readers | 256 | 2 a second |
| Claims to titles, for each of which this node lists the label | 64 | 12 a minute |
