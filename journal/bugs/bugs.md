# Bugs, and what found them

| Bug | What found it | Regression test |
|---|---|---|
| link: a replayed hello cost two signature checks each time, since its counter was looked at last | The flood test, on its first run | `TestAFloodCostsFewSignatureChecksAndLetsMembersIn` |
| course: an upload that broke off spun a core for ever, since the chunker retries on `io.ErrUnexpectedEOF` | A test written for another fear, that it would be published cut short | `TestAnUploadThatBreaksOffIsNoFile` |
| course: a request that arrived just as a file's proof ended hashed the whole file again | `synctest`, which found the second proof still running | `TestAProofOutlivesAnImpatientClient` |
| api: gets through `/files/` were missing from the waits and their histogram | A screenshot after a lecture had played | `TestStudentPlaysALecture` |
| `where` called every holder unstable, and gave every size as 0 | Trying the Debian package by hand | `TestWhereTellsTheSizeAndWhichHoldersAreStable` |
| orders: nodes with all the orders fetched a newcomer's part of them back from it, doubling its traffic | A test's bound on the bytes | `TestANewcomerFetchesALongBookAboutOnce` |
| orders: a node that came back could take one partner's word that it had missed nothing, and serve a blob that was taken down | Real processes, in 1 run of 18 | `TestOnePartnerThatWithholdsOrdersCannotFoolASleeper` |
| orders: the first node to be upgraded ignored storage messages, waiting for answers that older nodes never give | Reading the code after a rolling upgrade from v0.1.0 had failed | None now: no older node is heard |
| replica: one added byte made older nodes' store orders malformed, and 14% of puts failed | The same upgrade, in the lab | It went with the first design |
| A client that asked for two ranges of a blob and hung up crashed the node, since `http.ServeContent` reads on after its handler has closed the body | An independent review | `TestAReadMayOutliveTheBody` |
| pull: a source that sent one datagram a second kept a get waiting for 30 s, or for 68 minutes if it claimed 64 MiB | An independent review | `TestADripDoesNotKeepAFetchAlive` |
| call: after the callee's restart or the caller's sleep, parts of two answers were joined into one that nobody gave, be it a ledger or a list of names | An independent review | `TestPartsOfTwoAnswersAreNeverJoined` |
| shelf: readers who came at once each read and hashed the body, and each took room in the spool | An independent review | `TestACrowdThatComesAtOnceCostsOneRead` |
| replica: a member with no right to publish could fill all of a keeper's places for puts with stand-in orders | An independent review | It went with the first design |
| replica: one liar about a blob's size held up its repair for an hour when only one true copy was left | An independent review | It went with the first design |
| replica: a node that slept while it gathered vouches deleted its copy on waking, however old they were | An independent review | `TestVouchesFromBeforeASleepDeleteNothing` |
| node: the steps of a get, or of listing notes, each had a limit, but together could pass the API's ten seconds | An independent review | `TestAGetIsAnsweredHoweverLongItsSearchesTake` |
| pull: one member could keep all of a source's 512 uploads open for nothing, and so have every other reader refused | An independent review | `TestOneMemberCannotTakeAllOfASourcesUploads` |
| replica: names were paced from one allowance for the whole node. After a split under many puts it ran dry, every small merge took seconds, and clerks never had fresh answers from all: 404s stayed at 47%, even after a write-off | Power cuts and a split on 12 machines | The trial `busy-split` (53 to 79% before, 100% after) |
| replica: a holder with no room left blobs at two or three copies, though other keepers had room | Storm seeds, 13 of the first 100 | `TestCopiesGoPastFullStores` |
| replica: a clerk short of allowance asked its window one at a time, so its answers were never fresh together and it never renewed; the operator's order lapsed meanwhile | Storm seeds, 8 of the first 100 | `TestAnOrderIsObeyedByLeadersThatHaveSpentTheirBudget`, trial `half` |
| replica: a node's own reports used up the allowance that its clerk was saving | A storm seed, with growth and old disks | Storms: puts and 404s work again (no story) |
| replica: after everybody restarted, a clerk whose view had briefly been partial stayed in debt, and refused puts, for minutes | A storm seed, and the lab's `faults` | `TestServiceReturnsSoonAfterEverybodyRestarts` |
| replica: a new laptop took its still empty view for a lack of stable nodes, and stored for half a second | Tracing the trial `upkeep` | `TestALaptopWithNoViewYetWaitsBeforeItStores` |
| replica: a last copy on a stray stayed unknown for over 150 s, behind a restarted clerk or a crowd of other strays | Storm seeds, 3 of 4,000 | Storms: full copies (no story) |
| overlay: a founder whose remembered addresses were all stale never joined, though the whole fleet knocked at it | A storm seed, 1 of 2,500 | `TestAFounderWhoseMemoryIsStaleJoinsThoseWhoKnock` |
| replica: the founder of a large fleet that started at once took minutes to hand its slices over, a new allowance being too small | Storm seeds, 2 of 1,500 | `TestTheFounderSoonHandsOverToALargeFleet` |
| replica: after a saving of ours, only the founder and the clerk knew of the founder's sign-off for a minute; losing both left a day of doubt | A storm seed, 1 of 1,500 | `TestTheFoundersHandOffOutlivesItAndALeader` |
| overlay: behind a one-way cut, an evicted peer's requests put it back in the view | The busiest node's traffic in the `one-way-cut` scenario | `TestAnEvictedPeerMustAnswerToComeBack` |
| overlay: a keeper whose resignation was lost stayed listed for 12 s | A simulated boot of 120 nodes, at 1% loss | `TestMostKeepersResignAfterABoot` |
| overlay: a hole in a keeper's view could last over 10 s | The overlay's own tests, run on 24 more seeds | `TestASilentKeeperIsMissedWithinThirteenSeconds` with `-seed 5` or `-seed 10` |
| pull: a reader that ended each upload at once could have any number of bodies opened, since only live uploads were counted | An independent review | `TestEndingUploadsAtOnceDoesNotLiftTheirLimit` |
| congestion: a process that waited for a core took that for a queue, and a LAN transfer ran at a sixth of its speed | The audit on an overloaded machine | `TestWaitingForACoreIsNotCongestion` |
| congestion: beside a Cubic download in a deep buffer, the pace yielded until 1 Mbit/s was left | The experiment beside the kernel's TCP | `TestAGaugeDrainsAQueueButDoesNotYieldForEver` |
| congestion: each reader of a crowded source took the queue that it found for distance, and so added to it | The simulated crowd | `TestACrowdDoesNotOverflowASource` |
| replica: one report with the highest floor or generation, from any member, stopped puts for good: no write-off could overrule it | An independent review | `TestAForgedHistoryDoesNoHarm`, `TestAWriteOffEndsAForgeryOfTheHighestEpochThatIsBelieved` |
| replica: one forged testimony overruled all the others, and had a put refused | Following up that review | It went with the first design |
| api: a client that stopped reading kept its body's room in the spool for ever | An independent review | `TestAClientThatStopsReadingIsDroppedAndASlowOneIsNot` |
| disk: one flipped bit made format 1 read as 3, and the node refused to start | An independent review | `TestNoFlippedBitPassesForAnotherFormat` |
| replica: callers waited for a hung disk's sync in a list with no bound | An independent review | `TestAHungDiskDoesNotGatherWaitersWithoutBound` |
| replica: once the allowance for asking about lost blobs was spent, the whole sweep waited for it, and so did the repair of blobs that could be had | Storm seed 1981 | `TestLostBlobsDoNotHoldUpTheRepairOfOthers` |
| lookup, replica, node: late hops forked queries that outlived their lookups, and polls fed them, so overload sustained itself (eased, not cured: [overload.md](../decisions/overload.md)) | An independent check, starving 100 nodes of CPU | `TestCopiesOfAQueryDieWithTheirLookup`, `TestANodeThatFallsBehindSkipsItsBacklog` |
| replica, lookup: a split under load left 6,000 nodes overloaded for good, by retries, polls and laptops that drafted themselves ([overload.md](../decisions/overload.md)) | 6,000 nodes on 15 machines | `TestRetriesAreBoundedWhenNobodyAcknowledges`, `TestFailoversBeyondTheFirstRunOutAndSuccessesRefillThem` |
| enrol: when the authority's disk took over 10 s, or the server was stopped, both ends hung up on a call that had already spent a use of the token; and every loser of a race synced a file for each use that it lost | `TestATokenIsUsedNoMoreOftenThanItSaysEvenInARace`, on a swamped machine: 3 of 5 joined | `TestASlowDiskDoesNotWasteAToken`, `TestStoppingTheServerDoesNotWasteAToken` |
| files, lfs: an upload that stalled kept its connection and some megabytes of parts for ever; only blobs had the limit on silence | Reading the gateways side by side | `TestAnUploadThatStallsIsRefusedByEveryGateway` |
| replica: a census named only the strays of its first key, so a last copy on a stray was never repaired if a lost blob came just before it | Storm seed 8612 | `TestALastCopyFarFromItsKeepersIsRepaired` |
| replica: a stray that answered a clerk's call took that for its report, but the clerk noted only those that called | Storm seed 4108 | `TestALastCopyIsRepairedAgainAndAgainAmongNewcomers` |
| replica: full disks ran the allowance for asking in vain into minutes of debt, and repair waited for it after they had room | Storm seeds 421 and 3602 | `TestRepairResumesAsSoonAsFullDisksHaveRoom` |
| replica: a get whose transfer failed after the search's limit waited for its poll to end, past the 10 s | Storm seed 9264 | `TestAGetEndsWhenItsLastTransferFails` |
| overlay: a newcomer whose one finger died before it had found its place asked that finger for ever | Storm seed 4716 | `TestANewcomerOutlivesItsOnlyAcquaintance` |
| overlay: in a rush of resignations a keeper ignored word of one that had spoken a moment before, and listed it for another round | `TestMostKeepersResignAfterABoot`, which failed on 9 of 30 other seeds | The same, which passes on seeds 1 to 40 |
| replica: after half the fleet was lost, arcs with too few seats left refused puts for a day | An independent check on 200 real nodes | `TestAPutOutlivesMostOfItsPreferenceList` |
| replica: a founder that died at the first acknowledgement stopped every later put | The course test under churn, and an independent check | `TestTheFounderMayDieAtTheFirstAcknowledgement` |
| replica: all aliases ended alike, so digests told sets of them apart only by their count, and a ledger could be merged without them | Reading the code | It went with the first design |
| replica: a founder that came back with an empty disk acknowledged a put by its roster of one, beside two old nodes that knew nothing of the slice; the rest said 404 | Storm seed 3003, once the excuse N9 had been narrowed | It went with the first design |
| repair: full holders that had sought stand-ins in vain were minutes in debt, and did not ask a keeper that had come by room | Storm seed 2364, at a later commit | `TestHoldersSoonFindAKeeperThatHasComeByRoom` |
| repair: refusals on the way to a stand-in were charged as asking in vain, and a sweep that had waited for the allowance waited a minute more, so full holders were slow to replace a stand-in that died | Storm seed 5715, at a later commit | `TestDeathsAreSoonRepairedAmongFullStores` |
| replica: a new roster that lay over two runs and resembled no other was sent as a patch on itself, and so never arrived | `trial consortium`: one clerk at 16,340 B/s under plain churn | It went with the first design |
| replica: the last sign-off of a roster of three was known only to its seat and the clerk, so two crashes left doubt | Storm seed 246 | `TestTwoCrashesDoNotBringBackATinyConfiguration` |
| replica: after a dozen overlapping cuts, clerks waited a minute for their allowance at each step of ending the doubt, and polls minutes for theirs | Storm seed 9736, at a later commit | It went with the first design |
| node: a get whose small body kept stalling could outstay the 10 s by its transfer's whole grace | Reading for the cause of late answers in a split of 6,000 nodes | `TestAStalledSmallBodyEarnsNoMoreTime` |
| lab: hosts whose nodes were all down skipped their share of the read-back | The second run on 60,000 nodes | `TestHostsWithNodesShareTheWholeReadBack` |
| call: a node that was merely far from the others counted as congested, and rationed its polls | The audit, with round trips of 180 to 320 ms | `TestSlowRepliesAreCongestionAndSilenceIsNot` |
| lab: a survey that began as a campus was lost waited for each of its nodes, and saw no other for a minute | A run on 6,000 nodes, whose ring seemed not to mend | None |
| replica: a clerk that had missed many seats during a cut waited 90 s to seek the last one again, though the rest were back | Storm seed 12242, at a later commit | It went with the first design |
| replica: with a short write-off, nodes forgot a slice before its clerk had asked for their sign-offs, and their fences kept up the doubt | Storm seed 10617, at a later commit | It went with the first design |
| replica: in a network that grew by 60 keepers a second, the founder's ledger reached a third of the ring only after many minutes | 60,000 real nodes | `trial rush` at 2,280 nodes |
| names: digests summed only a name's end, which a key shares with its alias. Where one clerk had half of the ring, a node with either took a ledger without the other, and never learnt it | Storm seed 9014, which we had first put down to full disks | It went with the first design |
| repair: a full holder found one stand-in for a blob that needed two, and came back to it only minutes later | Storm seed 504, at f5fa135 | It went with the first design |
| repair: a blob stayed at three copies for good when the rest of its window was full, though keepers beyond it had room | Storm seed 2047, at f5fa135 | `TestACopyGoesBeyondAFullPreferenceList` |
| replica: a forged roster with a seat of all zeros looked like a live seat that was catching up, and could never be written off | An independent reading | `TestAWriteOffEndsAForgeryOfTheHighestEpochThatIsBelieved`, where one member is all zeros |
| replica: once every ledger of a slice was lost, a write-off began again at generation 1, below the fences of keepers that had forgotten it, and they stayed cold | An independent reading | It went with the first design |
| repair: a deletion that was called off, and begun again while its vouches were awaited, went ahead on the old ones | An independent reading | It went with the first design |
| replica: a put's wait for the founder's relief ran out before the other keepers had arrived; losing the founder then stopped later puts | A node test on a swamped machine, 1 run of 120 | `TestAPutThatBeganWhileTheFounderWasAloneWaitsForItsRelief` |
| keepers: one that gave a peer up just before a cut healed could lack it for 100 s | `split` at 60,000 nodes, seeds 1 and 2 | `TestKeepersThatWereGivenUpAsACutEndedAreSoonListedAgain` |
| repair: full holders came back to a blob only within their allowance, so it could stay short for minutes after its copies died, though others had room | [An independent check](../runs/final-check.md), which lost four blobs to it | `TestTheOnlyKeepersWithRoomInAListAreSoonReplaced` |
| replica: a clerk whose journal could not sync kept its post, so its arc never got a ledger and puts there were refused for good | `TestHoldersWithFailingOrFullDisksArePassedOver`, in 26 runs of 1,567 on a swamped machine; none of 700 since | That, and `TestAKeeperWhoseJournalFailsResignsUntilItWorks` |
| datagram: one batch that the kernel refused, such as one to port 0, turned segmentation offload off for every peer until a restart | Reading the code | `TestOneBadDestinationDoesNotEndOffloadForTheRest` |
| repair: a full holder did not notice a stand-in's copy rot, or its disk come back empty, for up to ten minutes | Storm seeds 453 and 8203, at 259f26b | `TestCopiesThatRotAreSoonReplaced`, `TestAHolderThatComesBackEmptyIsSoonRefilled` |
| repair: short blobs that nobody could take held up those that somebody could, for over half an hour | A wrong guess at seed 8203 | `TestAKeeperThatHasComeByRoomIsOfferedTheBlobsThatItLacks` |
| replica: a poll that found its blob was charged as a failure, so a node had none left when it was strained | [An independent check](../runs/final-check.md) | It went with the first design |
| repair: full keepers called a blob's dead sources, and then took themselves for strained | The same | It went with the first design |
| replica: a poll asks eight strays, and so missed blobs that only some of twenty held | The same | `TestARecordLeadsAGetToCopiesBeyondThePreferenceList` |
| repair: a keeper that answered at several addresses counted as several copies | An independent review | It went with the first design |
| replica: a clerk whose journal hung kept its post, so its roster was never renewed | Reading the code | `TestALeaderWhoseJournalHangsMakesWayForTheNext` |
| datagram: where the MTU is too small for offload, recent kernels give an error that was not expected, and every batch was dropped | Reading the code | None in `make test`: `TestABatchArrivesAsItsDatagrams` shows it in a network namespace whose loopback has an MTU of 1,100 |
| repair: first tries ran up a debt without bound, which held up every retry long after a cut had healed | Storm seed 8898, at da73141 | It went with the first design |
| transport: repair took half of a pace that only clients could raise, so a fresh keeper stayed at 2 MB/s | An independent check | `TestAFreshKeeperFindsOutWhatItsLinkCanRepair` |
| transport: each of many repairs had a share of its own, and together they took two thirds of a source's link from a client | Writing the test above | `TestManyRepairsYieldAsOne` |
| overlay: a remembered address was tried only for the member that used to have it | An independent check | `TestAFleetRestartsWithItsAddressesDealtOutAfresh`, `TestTwoSidesOfACutMeetAgainAtEachOthersOldAddresses` |
| node: a founder that came back with an empty disk and no `--join` founded again, and denied every blob | An independent check | `TestAFounderThatLosesItsDiskOrItsJournalDoesNotFoundAgain` |
| api: any login on a lab machine could publish as its node, or drain it | An independent check | `TestAnotherLoginMayOnlyRead` |
| files: any web site could embed a course's files, and time them | An independent check | `TestAnotherSiteCanLinkToACourseButNotEmbedOrTimeIt` |
| publish: parts of an earlier edition were never sent again, even with no copy left | An independent check | `TestPublishingAgainMendsWhateverLostCopies`, `TestPublishingAgainMendsACourseThatLostAFileOrItsRecord` |
| names: an edition published after a write-off was numbered 1, and lost to the old ones when they returned | An independent check | `TestAnEditionPublishedWhileEarlierOnesAreAwayOutranksThem`, `TestACorrectionFromAnEmptyDiskOutlivesTheReturnOfWrittenOffMachines` |
| names: with one campus of three off, no name opened | An independent check | `TestANameOpensUnconfirmedWithoutAQuorumAndNeverGoesBack`, `TestACourseIsReadAndCorrectedWhileMostMachinesAreOff` |
| names: one lost record made a name unreadable and unpublishable | An independent check | `TestALostRecordIsReplacedByPublishingAgain` |
| names: 256 notes by anybody blocked a name for good | An independent check | `TestARoguePublisherNeitherBlocksNorTakesAName`, `TestAFloodOfNotesDoesNotBlockAName` |
| names: an edition signed after its publisher's revocation was served | An independent check | `TestAnEditionSignedAfterARevocationDoesNotCount` |
| files: a video that was taken down by its sum still played by its path | An independent check | `TestAFileTakenDownByItsSumIsGoneByEveryRoute`, `TestATakedownByAnyNameLeavesNothingOfAFileAndAllOfTheRest` |
| node: a large get or put waited for ever for a disk that hung | An independent check | `TestANodeWhoseDiskHangsAnswersEveryCallAndRecovers` |
| overlay, link: clones of one credential broke the ring and the byte budget, unreported | An independent check | `TestAllClonesButTheLongestRunningAreSetAside`, `TestALabOfClonesKeepsItsSessions` |
| link: a first message, and so a key, went in the clear | An independent check | `TestAKeyIsNotOverheardOnFirstContact` |
| link: a bounce brought a member the ticket for a victim's address | An independent check | `TestABodyCannotBeAimed` |
| link: a stranger with many ports could keep a core checking signatures | An independent check | `TestAStrangersFloodCostsMembersNothing` |
| link: a stranger could use up the bounces, and one member raise everybody's floor | Reading the code for the above | `TestAStrangerCannotUseUpTheBounces`, `TestAMemberThatKeepsOpeningSessionsCostsOthersNoRoundTrip` |
| overlay: lookups, dial-backs and hearsay could be aimed at any address | The same | `TestLookupsCannotBeAimed`, `TestDialBacksCannotBeAimed`, `TestInventedPeersAreSoonNoLongerAsked` |
| transport: one reader's false reports slowed a source for all | An independent check | `TestFalseReportsDoNotSlowAHolderForOthers` |
| transport: one reader could have most of the turns, and push out all tickets | Reading the code for the above | `TestManyStreamsEarnAReaderNoMoreOfTheUplink`, `TestOneMemberCannotPushOutAnothersTicket` |
| storage: a put asked five keepers of the one campus that lacked a copy, though all their disks hung | Freezing one campus's volume, on real processes | `TestAPutPassesOverACampusWhoseStoresAllHang` |
| reconfig: a write-off given before the view had dropped the dead left them counted as missing, and puts were refused until a second order | A new test of courses | `TestACorrectionFromAnEmptyDiskOutlivesTheReturnOfWrittenOffMachines` |

## In the second design of storage

| Bug | What found it | Regression test |
|---|---|---|
| antientropy: a page of records cost just over what counts as repair, so a newcomer's pull was paced as maintenance | `BenchmarkLargeCatalogue` | `TestPagesOfRecordsWaitForNoBudget`, `TestARecordInAPageTakesAtMostAQuarterMoreThanItsKey` |
| rpc: long replies were kept for two seconds, and used up the caller's room: every fast pull failed after 52,000 records | The same | `TestAKeepersRunOfCallsNeverUsesUpItsRoom` |
| rpc: so did a repair of 800 blobs a second. Its keepers then took each other for dead, and 1.6% of gets failed | The same, with eight keepers on three campuses | The same |
| repair: blobs with two copies waited in line with those that had three and lacked only a campus | The same | `TestBlobsWithTwoCopiesComeBeforeThoseThatLackACampus` |
| partners: copies on their way made the digests differ, so a repair set off a comparison every few seconds, at up to 6,000 B/s | The same | None in `make test`: `BenchmarkLargeCatalogue -keepers 8 -campuses 3` |
| repair: as in the first design, a node that slept while it gathered vouches deleted its copy on waking | Porting that bug's test | `TestVouchesFromBeforeASleepDeleteNothing` |
| blobs: a first put was acknowledged while the founder alone spoke for other partitions, so its death left them in doubt | Two stories of the first design | `TestTheFounderMayDieAtTheFirstAcknowledgement`, `TestAPutThatBeganWhileTheFounderWasAloneWaitsForItsRelief` |
| overlay: a newcomer tried its enrolment's sample once, and then waited for ever on a silent join address | Real processes | `TestANewcomerGoesBackToItsSampleWhileTheJoinAddressIsSilent` |
| keyindex: a running machine that an order named dropped its votes and history, also in the configuration just made to replace them, so no order ended the doubt | Storms, in one seed of five | The storms' calm |
| keyindex: a disk that was proved old dropped its history, which could be the last | Storms | The same |
| quorum: such a proof also cost a node the votes of its own run, so a late one needed a second order | Storms | The same |
| antientropy: hand-offs waited, at 600 B/s, for locations that a repair had changed by the thousand | Storms with large catalogues | `TestAPullDoesNotWaitForLocationsThatDiffer` |
| quorum: of many retirements the oldest were forgotten first, so the floor could never rise | Storms | `TestAHistoryStaysSmallAndForgetsNothingHoweverLongADoubtLasts` |
| quorum: an order that named some of a cut-off side gave 404 for keys that only the others had recorded | Storms | `TestAWriteOffRetiresNothingWhileAnotherMemberIsSilent` |
| reconfig: any order nearby started an emptied fleet's history afresh, and denied its keys | Storms | None but the storms |
| reconfig: a leader with a wrong clock never started afresh | Storms | The same |
| reconfig: a draining node whose own hand-off retired a configuration told nobody, and left doubt behind | Storms | The same |
| storage: a new keeper called itself drained before it had heard of its membership | Storms | The same |
| reconfig: a node that restarted and then drained was not replaced for five minutes | Storms | The same |
| reconfig: after a heal, minutes passed before a leader looked again for members that had never heard of their place, or took the next step of a backlog | Storms | The same |
| reconfig: a proposal that had reached one keeper alone was never believed by the leader, but was heard by every read, so absent keys got 503 for ever | Storms | `TestAProposalThatNobodyConfirmsIsOutbid` |
| reconfig: a new leader with no budget left asked nobody, so it never learned of its doubt, and reported none | Storms | None but the storms |
| partners: calls to the dead used up the heartbeats, so the next death went unseen for minutes | Storms, with one copy left | The same |
| repair: small blobs were repaired sixteen round trips at a time, and their drain was refused most vouches | Storms with large catalogues | The same |
| pull: once a reader had 1,024 tickets, a new one replaced the wrong one, often in use, so fetches failed, uploads never ended and shutdown hung. One assignment both read `grants[i]` and called `slices.Delete`, which ran first | A node that would not stop after repairing many small blobs | `TestAReaderWithItsFillOfTicketsLosesOnlyTheOldestIdleOnes` |
| reconfig: after a write-off a leader started a history afresh while a node off its list still had the old one, and denied its keys | Storm 18551 of 20,000 | None but the storms |
| partners: a holder that died before its first heartbeat was taken for a lab machine, and waited for | An independent check of a test that had been given a shorter wait | `TestABlobOutlivesTwoHoldersAndIsCopiedAgain` |
| reconfig: a drain never ended if the node was in a configuration that no witness could confirm, since its leader neither took that nor overtook it | Storms | `TestADrainEndsDespiteAProposalThatNobodyBelieves` |
| reconfig: a drain never ended if a leader far away answered "catching up", though its answer showed that it knew of the hand-off | Storms | None but the storms |
| reconfig: a drain waited minutes for the node's or a leader's budget of reports | Storms | None but the storms |
| reconfig: a node called itself drained while in a configuration that it had never heard of | Storms, once drains were quick | None but the storms |
| repair: a holder stood in for a blob with two live copies only after all its routine work and a whole sweep, although the primary was swamped or reached more holders; and low keys always went first | Storms | Storms only |
| repair: a full store deleted its campus's only copies as surplus, had room again, and was sent them back, without end | Storms | `TestAFullStoreKeepsTheOnlyCopiesOfItsCampus` |
| **Open.** overlay: under overlapping cuts, a node or two can miss for over a minute the one keeper that they could reach, so repair has no target | Storms, three seeds | None |
| reconfig: a member with the same records as its leader still said "catching up", for an old pull waited for budget, so doubt outlasted a write-off | Storms with large catalogues | Storms only |
| placement: a machine that died within an hour of its usual night counted as asleep, although all with its habit were awake | An independent check | `TestLabsThatDieBeforeClosingTimeAreNotTakenForAsleep` |
| store: files deleted under a running node were missed only one by one, as they were read | An independent check | `TestASweptStoreIsNoticed` |
| partners: the wait for a dead holder began again at each restart, and a write-off was lost on a holder that had not yet missed the machine | An independent check | `TestTheWaitForADeadHolderOutlastsRestarts`, `TestAWriteOffReachesHoldersThatWereOffWhenItWasGiven` |
| inventory: one EMFILE dropped a sound copy, and the store deleted a file that it could not read | An independent check | `TestAPassingErrorDropsNoCopy`, `TestACopyThatCannotBeReadCountsAgainOnceItCan` |
| intake: a dead holder was charged to its namer's quota once for each blob, so honest survivors were accused | An independent check | `TestSurvivorsThatNameDeadHoldersAreNotAccused` |
| role: when every journal failed, every keeper resigned, and gets found nobody | An independent check | `TestGetsGoOnWhileEveryDiskIsFull` |
| role: a store that refused files kept its weight, and was offered every blob again and again | An independent check | `TestAStoreThatRefusesACopySaysSoUntilItIsMended` |
| keyset: a publisher could make a twin of a key, with the same part in a digest, and hide the key from every pull. That ended in a false 404 | An independent review | `TestATwinOfAKeyDoesNotHideIt` |
| journal: zeros after the last synced record were taken for damage, so a power cut cost a campus its histories | A case on real processes | `TestATornEndIsNotDamage`, `TestAPowerCutThatTearsTheJournalCostsNoHistory` |
| journal: synced records that were missing from the end of the file went unnoticed | Mending the last | `TestASyncedEndThatIsZeroedOrMissingIsDamage` |
| link: a reader could pass two nodes' hellos on and become their address. With 87 KB/s it failed 14 of 20 puts | An independent review | `TestAReaderCannotBecomeAKeepersAddress`, `TestAHelloThatIsPassedOnOpensNothing` |
| reach: a helper could tell a node that any address was its own, and so divert the answers to all its lookups | An independent review | `TestAHelperCannotGiveANodeAnotherAddress` |
| reach: a helper could make a guest believe that it could be dialled | An independent review | `TestAReaderCannotMakeAGuestAMember` |
| pull: each new stream had the holder hash the whole blob again, so 86 KB/s from a reader took both its cores | An independent review | `TestAReaderCannotHaveAHolderHashWithoutEnd` |
| orders: a partner that gave a node its orders one at a time kept it from all others, and deaf to storage, for a quarter of a second an order | An independent review | `TestAPartnerThatDripsOrdersCannotKeepANodeBehind` |
| orders: a member could have a node ask it, and check a forged order, as fast as it could answer | An independent review | `TestAForgerOfOrdersIsSeldomAsked` |
| mux: a reader's gossip could use up the ceiling on maintenance, and so stop a keeper's heartbeats and reports | An independent review | `TestAReadersGossipCannotUseUpTheCeiling` |
| mux: 60 bytes from a reader could draw a reply of 20 KB again and again, outside the sharing of the uplink | An independent review | `TestAReaderCannotFillTheUplinkWithReplies` |
| enrol: a member could renew without end, and fill the authority's disk with the record of it | An independent review | `TestAMemberCannotRenewWithoutEnd` |
| rpc: a reader could have any node pass any peer over as silent, by naming it as a query's origin at a dead address | An independent review | `TestAnAnswerThatGoesAstrayMakesNobodySilent` |
| rpc: a reader could stretch the time-out for its whole campus to a second, by answering late | An independent review | `TestOneReaderCannotStretchItsCampusTimeout` |
| transport: a repair took the whole link for its first quarter second, though a get had just measured it | Restoring a test that had been loosened to allow it | `TestRepairYieldsAtBothEnds` |
| quorum: a campus's power cut and one dead machine left absent keys in doubt for good | An independent check, on real processes | `TestOneCampusAndTwoDeadMachinesNeedNoOperator` |
| quorum: a cut-off campus took puts that a rollback of its disks turned into 404s | Storm 14417 | `TestACutOffCampusRefusesPutsWhileTheOthersGoOn` |
| rpc: a witness forgot its stamps when it restarted | Storms | `TestAWitnessRemembersAcrossARestart` |
| blobs: a recorder that was asked about a key's other name said that it had no record | Storms 5561 and 12094 | `TestARecorderAnswersUnderEitherName` |
| blobs: one keeper could make a laptop say 404, with the votes of two far keepers | An independent review | `TestOneKeeperCannotCauseA404WithTheVotesOfFarKeepers` |
| repair: one call and one question for each blob held a holder to 265 copies a second, so 20,000 last copies took over a minute | Storm 11682 | `TestOneHolderOfManyLastCopiesIsNotHeldUpByRoundTrips` |
| repair: a transfer that took over two minutes was begun again at another keeper | An independent check | `TestLecturesOnSlowLinksAreSentOnce` |
| repair: every full or failing keeper was asked about every blob, at every sweep | An independent check | `TestAFullFleetThatCannotRepairIsQuiet`, `TestTheOnlyStoreOfACampusMayRefuseWritesInPeace` |
| intake: a new holder took the holders that were down for out, and made a fourth copy in vain | The slow links' case | `TestANewHolderWaitsForThoseThatAreDownToo` |
| wal, repair: a rewrite of the log and a sweep's step held a full machine up for 200 and 27 ms | An independent check | `TestALargeLogIsRewrittenInStepsAndLosesNothingThatChangesMeanwhile`, `BenchmarkStalls` |
| lookup: a reader's queries that it then left unanswered used up the budget from which a node's own gets hedge | An independent review | `TestLookupsForOthersLeaveTheNodesOwnBudgetAlone` |
| directory: the reader that owned a partition's start could steer all copies of its blobs to keepers of one campus | An independent review | `TestCopiesAreNotSentOnAReadersWord` |
| admission: at twice their load the machines did 29% of their best, since the door waited for a failure and then swung between all and nothing | The lab's `twice` | `TestProofsAndPutsAreRefusedFirstAndGetsOnlyOnceTheyAreAboutToBeLate`, `TestACallerHearsOfTheLagOfMostKeepersButNotOfOne` |
| node: a process that was behind dropped the replies to work that it had begun along with new requests | The lab's `twice` | `TestANodeThatIsBehindTakesRepliesButNoNewRequests` |
| rpc: the further a node was behind, the older its samples, so its lag faded and it refused nobody | The lab's `twice` | `TestANodeThatSeldomGetsTheProcessorKnowsThatItLags` |
| partners: after a cut, holders told each other of surplus copies outside the ceiling; and a change to `fetch` made repair ignore its tickets | A trial with 40,000 blobs | `TestACutIsRepairedWithoutAskingAndMadeUpUnderTheCeiling` |
| partners: after a mass start, holders that a short view lacked were taken for gone, and copies were made in vain | The same trial | `TestARestartOfEveryLabMovesUnderOnePercent` |
| overlay: a node that was cut off with two peers that it had given up before never tried them, and stayed alone | Storm 3295 | `TestANodeThatIsCutOffFindsThoseItHadLostOnItsOwnSide` |
| keepers: a keeper gave a short copy to a node that lay beyond it | A simulated cold start | `TestCopiesStayWholeWhileNothingChanges` |
| sampling: nodes knocked in step, so a long split took 30 rounds to heal | The `long-split` scenario | `TestEveryScenarioEndsInOneRing` |
| partners: after every lab restarted, refused heartbeats were repeated so often that they kept all ceilings full | The trial `shocks` | The trial only |
| quorum: retirements were forgotten after sixteen, so old configurations came back; at 32 in doubt every change was dropped in silence | Storms 18376, 19146, 2773, 18781, and an independent check | `TestAHistoryStaysSmallAndForgetsNothingHoweverLongADoubtLasts`, `TestALongDoubtEndsWhenItsMachinesReturn` |
| reconfig: a leader in a crash loop froze its configuration | An independent check | `TestALeaderInACrashLoopIsPassedOver` |
| reconfig: a configuration was opened with a member that had just begun to drain | Storms 6423, 7698, 13316, 4857 | `TestAProposalWhoseNewcomerHasGoneIsMadeAgain` |
| The manual's upgrade went on before a node had its votes back | An independent check | `TestAnUpgradeByTheManualLeavesNoDoubt` |
| antientropy: a quota held a true catch-up to 100 records a second, and blamed its source | An independent check | `TestNoQuotaSlowsATrueCatchUpOrBlamesItsSource` |
| antientropy: a note whose put was refused was relayed for ever | An independent check | `TestANoteWhosePutWasRefusedIsNotRelayedForEver` |
| rpc: a refusal for want of the head start gave a negative wait, which the caller read as 30 s; and one for background work held up urgent work | Stories of a boot | `TestALaterIsShortAndHoldsUpNothingMoreUrgent` |
| keyindex: a keeper that obeyed a write-off, and then learnt that its disk was old, never handed off, so a second order was needed | Storm 135 | `TestANodeThatResignsAndThenFindsItsDiskOldStillHandsOff` |
| reconfig: a leader that refused puts, but had no doubt, held a round only every 16 s as its budget allowed | Storm 3618 | `TestALeaderThatRefusesPutsDoesNotWaitForRoom` |
| The judge knew only the lists that a key's recorders had when they wrote it, or at the acknowledgement, and so found no quorum for some repeated puts | Storms 1708 and 3566 | `TestARepeatedPutIsJudgedByTheListsOfItsOwnTime` |
| The judge did not hear an answer whose sender had died and moved while it was on its way | A storm with five times the puts | `TestAnAnswerCountsThoughItsSenderHasSinceMoved` |
| partners: entries that one side merely lacked hid, for minutes, the copies that the other had lost to a rollback | Storm 2280 | `TestEntriesThatAreOnlyMissingHideNoLostCopy` |
| partners: each dead holder that only a record named held an urgent repair up for 30 s | Storm 30011 | `TestDeadStrangersInARecordHoldUpNoRepair` |
| repair: calls to keepers that had just died put the ceiling in debt, so the node sent no heartbeats and missed its emptied partners | Storm 1065 | `TestARepairInVainLeavesRoomToWatchTheCopies` |
| partners: copies that a rollback had lost waited behind the slow checks that follow a cut | Storms 1150, 1578 and 2566 | `TestARollbackIsNoticedWhileACutIsStillBeingMadeUp` |
| The judge expected a cut-off holder to copy to a machine that was started behind the same cut, and of which no word could have reached it | Storms 3011 and 13757 | `TestOnlyStrangersOnAnIslandAreNotExpectedToMeet` |
| reconfig: once a clone had handed off as an heir, the leader no longer asked the original, whose word would have ended the doubt | Storms 19589 and 21622 | `TestAMemberIsAskedThoughItsCloneHasHandedOff` |
| repair: a drain had 48 small blobs vouched for at a time, and so took three minutes over 20,000. With 96 it takes 105 s (simulated) | Storm 20207 | None but the storms |
| partners: for 30 s after each start, a holder waited for dead holders that it had never met. With a power cut every 12 s, repair fell behind and a blob was lost | `a-term-of-power-cuts` | `TestAHolderThatKeepsRestartingWaitsForNoDeadStranger` |
| reconfig: a write-off waited for a follower that was "catching up", whose search for keys waited for its budget | Storm 15068 | `TestAWriteOffWaitsForNoFollowersBudget` |
| partners: with 80 partners and busy gossip, the heartbeats after a restart found no room for over a minute, so a rollback went unseen | Storm 20306 | `TestAHolderWithNoRoomForHeartbeatsStillNoticesARollback` |
| overlay: a ring of two knocked at a random join address in every eighth round, and could miss the live ones for 40 rounds | Storm 976 | `TestTinyRingsFindTheOthersThroughAJoinAddress` |
| overlay: a newcomer whose first peer only said "later" tried nobody else, and took 5 s to find its place | One seed in seven of the test | `TestACrowdWithSamplesSparesTheJoinAddress` |
| orders: a partner that kept asking for pages used up a newcomer's ceiling, and held it back for 62 s | An independent check, which ran the test of that attack with a real ceiling | `TestAPartnerThatDripsOrdersCannotKeepANodeBehind` |
| The judge counted a list for a put though its keepers had left it, if they had restarted since | An independent check | `TestAListThatItsKeepersHaveLeftIsNoQuorum` |
| The judge let a small list that could be retired excuse an order for a list that must need none | An independent check | `TestASmallProposalExcusesAnOrderOnlyIfItIsWaitedFor` |
| reconfig: after a boot, a list that lacked two of 18 lab machines kept its margin of 2 for five minutes | The test, once timing had changed | `TestAMarginOfThreeMustBearACampusAndTwoMachines` |
| reconfig: a leader asked a member for which an heir had handed off, and that member, now far away and with a new disk, would not hear it. It held up a write-off for good | Storm 33 | That storm, which `make test` plays |
| blobs: a young network's first put stopped waiting for the founder's relief two seconds before its time was up | The test, once timing had changed | `TestAPutThatBeganWhileTheFounderWasAloneWaitsForItsRelief` |
| keyindex: a node that had found its disk rolled back drew a new secret, so after a second rollback it could check none of its witnesses' stamps. That gave a false 404 | Storm 15578 | `TestASecondRollbackToTheSameImageIsProvedToo` |
| overlay: where all the keepers happened to lie on a third of the ring, nobody ever led the rest | Storm 12388 | `TestKeepersThatAllLieOnAThirdOfTheRingKeepTheRestToo` |
| reconfig: a leader refused two honest followers for good, each on the strength of the other | Storms 16434 and 10575 | `TestTwoFollowersWithProposalsOfTheirOwnAreBothHeard` |
| reconfig, role: as disks filled, a list shrank to the last three or four that could write, and one death then left it in doubt for good | Real processes, in about 1 run of 28 | `TestOneDeathWhileMostDisksAreFullLeavesNoDoubt` |
| The calm took service for restored before a leader had noticed that it needed an order, and then blamed a drain | Storms 10728 and 8120 | `TestACalmIsNotOverWhileSomeListIsStuck` |
| quorum: a write-off did without members whose disks were emptied, which gave a 404 that waiting avoids | An independent check | `TestOneNamedAndTwoEmptiedConfirmersDenyNothing` |
| reconfig: a leader that had spent its budget opened a list and told nobody for half a minute. The old one, all heirs, could not bear the loss of a campus meanwhile | Storm 19137 | `TestAChangeIsFinishedWhateverItCosts` |
| reconfig: a list of 16 to 23 lab machines took five minutes to take in one or two more, which held up an upgrade and left less slack | An independent check, on real processes | `TestAShortListTakesInOneMoreLabMachineAtOnce` |
| reconfig: a machine called itself drained while a list was in doubt. A leader that was cut off had named it in a proposal, which later waited for it | Storm 3288 | `TestADrainWaitsWhileAnOldListIsInDoubt` |
| repair: a trial with a blob that could not fit set the keeper's last room aside, at every sweep, just before a blob that did fit came up | Storms 2347 and 11846 | `TestABlobThatWillNeverFitKeepsOutNoneThatDoes`, `TestATrialThatIsRefusedMayStillShowRoomForOthers` |
| repair: a blob at risk could wait a full minute for a keeper that had made a little room | Reading the code for the above | `TestABlobAtRiskSoonFindsALittleRoom` |
| rpc: under heavy churn the ring's gossip left heartbeats no room for minutes, so dead and emptied partners counted as live | Storms 3361 and 15776 | `TestFarPartnersAreMissedWhileGossipFillsTheCeiling`, `TestEmptiedPartnersAreNoticedWhileGossipFillsEveryCeiling` |
| rpc: a ceiling in debt stopped all heartbeats, for up to a minute | A storm with less time for repair | `TestAHolderWhoseCeilingIsInDebtStillNoticesARollback` |
| partners: the comparison after a restart waited for as long as copies kept arriving | Storm 3361 | `TestARollbackIsNoticedWhileCopiesKeepArriving` |
| sampling: a newcomer to an island learnt of nobody beyond it, and was alone for good once its host had gone | Storm 3374 | `TestANewcomerOnAnIslandLearnsWhomItsHostHasLost` |
| reconfig: while one campus of three restarted, every list gave up its margin | `TestATermOfPowerCutsStopsNoPut`, once timing had changed | `TestACampusThatOnlyRestartsCostsNoListItsMargin` |
| reconfig: in a long doubt, a history grew by one id whenever a leader took over partitions of two lines, without end | `TestALongDoubtEndsWhenItsMachinesReturn`, once timing had changed | `TestNewLeadersAddNoLinesToALongDoubt` |
| antientropy: a leader searched its followers' keys for two minutes, on its budget, though they had long caught up, and decided nothing meanwhile | Storm 3009 | `TestASearchEndsOnceItsSourceHasCaughtUp` |
| reconfig: only the leader knew that a drained machine had handed off, so without the leader it counted as dead | Storm 18521 | `TestADrainedMachineIsNotMissedWithoutItsLeader` |
| `authority write-off` left a doubt if its own order had one more disk proved old | Storms 2131, 3846, 7492, 16261, 17513 and 100269 | `TestAWriteOffAlsoNamesWhomItsFirstOrderShowsToBeMissing` |
| reconfig: a leader's wait for a silent member and the directory's wait after a vain search added up, so a doubt outlasted its cut by 80 s | Storms 8990 and 9851 | `TestALeaderInDoubtLooksForAMemberOnceAMinute` |
| partners: with 90 partners, heartbeats took all of the reserve, and the comparison after a rollback never began | Storm 16837 | `TestAHolderWithRoomOnlyForHeartbeatsStillNoticesARollback` |
| The judge let a destroyed machine introduce two strangers on an island, and held word that came with the heal against the minute before it | Storm 4303 | `TestStrangersAreIntroducedNeitherByTheDeadNorInHindsight` |
| The judge overlooked a second rollback of a disk that had written nothing since the first, and so held the first one's witness against it, though the second had erased that witness too | Storm 300150 | `TestASecondRollbackCountsThoughNothingWasWrittenSinceTheFirst` |
| partners: after a restart of every lab, holders acted on silences from the first seconds that their ceilings kept them from checking. 6,000 real nodes made a million needless copies | The copies in the lab's record | `TestLabsThatRestartOneAfterAnotherReplaceNoCopies` |
| intake: repair filled the processors, and gets were turned away | The same record | `TestGetsStayInTimeBesideARepairThatWouldFillTheHost` |
| rpc: every queued batch of repairs was asked after twice a second, which was most of repair's datagrams | Counting real processes' frames | `TestARepairThatWaitsInLineIsSeldomAskedAfterAndHandledOnce` |
| rpc: keepers that dropped stale requests looked dead, and idle laptops' answers to lookups hid their lag, so doors stayed open in a flood | The same count | `TestKeepersThatDropEveryRequestTellOfTheirLagAndLookupsDoNotHideIt` |
| admission: after a flood of puts, the 404s for the refused blobs kept the processors full, and so the puts refused | The lab's `flood` | `TestProofsOfAbsenceGiveWayToGets`, `TestRefusingProofsDoesNotKeepPutsRefused` |
| blobs: a put went round all 24 keepers when they said that they were busy, and did so again at each try | The same count | `TestAPutDoesNotGoRoundKeepersThatAreAllBusy` |
| antientropy: every waiting pull hashed two pages of keys at every step of any other, which took a third of the processors after a flood | A profile of real processes | None, as it changed only a speed. The table's test checks `Count` |
| partners: a machine that answered while its write-off was on the way was taken for written off after the next restart, and its copies were made again | The test, once timing had changed | `TestAMachineThatReturnsFromAWriteOffIsWaitedForAgain` |
| fetch: for a short while a get believed two keepers' word for who the holders were, and missed a repaired copy that the record did not name yet | The consortium's `dead-while-asleep` | `TestAGetFindsALikelyHolderThatTheRecordDoesNotName` |
| gossip: a request that had waited for a lost hello counted as a round trip, so a dead peer on that campus took 11 s to evict and not 4 | The sleeper's test, once its limit was cut | `TestTheWaitForAHandshakeIsNoRoundTrip` |
| keepers: a node with no source never polled its list, which could outlive all its keepers | The overlay's tests, with `-seed 19` | `TestAListWithNoSourceEmptiesThoughNoNeighbourNamesAKeeper` |
| reconfig: in a large fleet, lists of heirs waited for room under the ceiling, and could not bear the loss of a campus meanwhile | An independent check | `TestALargeFleetReplacesItsHeirsAtOnce` |
| partners: the rule for a node's first 40 s held up the repair of the dead too, so holders that kept restarting lost blobs | The consortium's `a-term-of-power-cuts`, 2 runs of 3 | `TestRepairKeepsUpWhileEveryHolderKeepsRestarting` |
| partners: holders that were named while behind a cut, and had lost their disks, were credited for a minute after it healed | Storm 3716 | `TestHoldersThatWereOnlyHeardOfAreCheckedWhenTheyFirstAnswer` |
| reconfig: after every disk was emptied, a write-off of a machine that had never had a history started one afresh, which gave false 404s | Storm 7065 | `TestAWriteOffOfABystanderStartsNoHistoryAfresh` |
| overlay: after a mass start nobody had room to help a late starter with its first test, so for a minute it was not ready and repaired nothing | Storm 1065 | `TestALateStarterIsReadyThoughNobodyHasRoom` |
