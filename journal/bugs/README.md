# The journal: bugs

`tools/index-journal` writes this list.

- [A false 404 in the second after a heal](404-in-the-second-after-a-heal.md)
- [A large file that had been taken down was acknowledged again](a-banned-file-was-acknowledged.md)
- [A campus that is restored to when it was alone takes puts that the others deny (open)](a-campus-restored-to-when-it-was-alone.md)
- [A copy that dripped held its blob at two copies](a-copy-that-drips.md)
- [A journal that was deleted under a running node went unnoticed](a-deleted-journal.md)
- [A deletion that had failed was carried out later, on stale word](a-deletion-on-stale-word.md)
- [A blob that was taken down stayed on a disk that had once refused to delete it](a-deletion-that-failed-once.md)
- [A deputy that never heard enough](a-deputy-that-never-heard-enough.md)
- [A doubt kept a proposal from being outbid](a-doubt-kept-a-proposal-from-being-outbid.md)
- [A leader reports a doubt that has ended](a-doubt-that-is-reported-too-long.md)
- [A drain waited behind routine upkeep](a-drain-behind-routine-upkeep.md)
- [A drip outlasted its fault](a-drip-outlasted-its-fault.md)
- [A lecture broke off after the link was back](a-failed-read-ahead-ended-a-lecture.md)
- [A fetch could run 32 MB ahead of its disk](a-fetch-ran-far-ahead-of-its-disk.md)
- [A drain forgot a few files that went while the node was down](a-few-files-were-forgotten.md)
- [A fingerprint hid a drain](a-fingerprint-hid-a-drain.md)
- [`doctor` did not see why a folder was refused, and a read-only one does not start](a-folder-that-will-not-start.md)
- [A follower kept the first keepers of a mass start](a-follower-kept-the-first-keepers.md)
- [A former keeper that knew the key was not asked (open)](a-former-keeper-was-not-asked.md)
- [A fresh start undid every revocation and takedown](a-fresh-start-forgot-the-orders.md)
- [A gap that one keeper alone has](a-gap-that-one-keeper-alone-has.md)
- [A guest went on calling the dead](a-guest-went-on-calling-the-dead.md)
- [One lost datagram delayed a fourth copy by 20 s, or made a fifth](a-holder-missed-its-record.md)
- [A put was acknowledged with a holder whose disk had died](a-holder-whose-disk-died.md)
- [A lagging view asked the living first](a-lagging-view-asked-the-living-first.md)
- [A large takedown hung on the node that took it](a-large-takedown-hung-on-one-node.md)
- [A takedown of thousands of parts took minutes](a-large-takedown.md)
- [A keeper fetched a lecture twice](a-lecture-was-fetched-twice.md)
- [A life that was lost before the upgrade was missed at a second start](a-life-lost-before-the-upgrade.md)
- [A list was dated after an order that its leader lacked](a-list-dated-after-an-order-that-it-lacked.md)
- [A list in much doubt was replaced too late, and then refused puts](a-list-in-doubt-was-replaced-too-late.md)
- [A write-off leaves out emptied keepers whose list only a laptop knows (open)](a-list-that-only-a-laptop-knows.md)
- [`/v1/lookup` named the next node while the owner stalled](a-lookup-named-the-next-node.md)
- [A lookup passes over an owner that pauses (open)](a-lookup-passes-over-a-paused-owner.md)
- [A leader disbelieved the keepers whose votes it needed](a-needed-vote-was-disbelieved.md)
- [A night left one campus alone, and its backup gave false 404s](a-night-left-one-campus-alone.md)
- [A note that could not be erased passed a backup off as a restart](a-note-that-could-not-be-erased.md)
- [Others' queues brought a keeper's pace down to nothing](a-pace-that-spiralled-down.md)
- [A published page learnt what the reader's node had read](a-page-timed-the-cache.md)
- [Root's `fetch` resumed a file that another login had planted](a-planted-partial-file.md)
- [A keeper that had found its clone said that it could reboot](a-power-cut-just-after-clones.md)
- [A remembered proof outlived a takedown](a-proof-outlived-a-takedown.md)
- [A publisher had honest keepers named for revocation, and took them past 300 MB](a-publisher-framed-honest-keepers.md)
- [A put that was tried again waited for a repair](a-put-waited-for-its-own-repair.md)
- [A rebooted laptop waited twice for its votes](a-rebooted-laptop-waited-twice-for-its-votes.md)
- [A put that waited for a quorum borrowed other puts' time](a-refusal-borrowed-time.md)
- [A claim that was refused blocked a course](a-refused-claim-blocked-a-course.md)
- [A write-off carried out a takedown that had been refused, and not those that a restore had undone](a-refused-takedown-was-carried-out.md)
- [A renewal overwrote a new credential that it could not read](a-renewal-overwrote-what-it-could-not-read.md)
- [A repair fetched what a put was bringing](a-repair-fetched-what-a-put-was-bringing.md)
- [A repeated `takedown --erase-parts` erased no parts, with exit code 0](a-repeated-erasure-erased-nothing.md)
- [Another login acted as the node's user, through a port that was used again](a-reset-connections-port.md)
- [A restarted node never got past dead referrals](a-restarted-node-never-got-past-dead-referrals.md)
- [A restored authority honoured tokens that had been spent or withdrawn](a-restored-authority-honours-old-tokens.md)
- [A retired list came back when a campus was lost](a-retired-list-came-back.md)
- [A revoked keeper and a restored campus took puts that the others denied (fixed; open after a write-off)](a-revoked-keeper-and-a-restored-campus.md)
- [A rollback to a longer log was not witnessed](a-rollback-to-a-longer-log.md)
- [A clock that was set back hid a rollback](a-rollback-under-a-wrong-clock.md)
- [In a rolling upgrade, an upgraded node's puts were refused](a-rolling-upgrade-refuses-puts.md)
- [A second start hid a rollback from its witness](a-second-start-hid-a-rollback.md)
- [A lab machine on a slow link holds up its campus's gets](a-slow-lab-holds-up-its-campus.md)
- [One slow reader held another's get for minutes](a-slow-reader-held-a-get.md)
- [An upgrade of one machine after another leaves a gap (open)](a-slow-upgrade-leaves-a-gap.md)
- [A squatter outlasted the takedown of its claim](a-squatter-with-odd-claims.md)
- [A staggered power-off cost a list its full margin](a-staggered-power-off.md)
- [A course that had been published again was called withdrawn](a-stale-withdrawal.md)
- [A store on a volume of its own was measured by the wrong disk](a-store-on-its-own-volume.md)
- [A sudden flood of gets leaves under 80% of the best (open)](a-sudden-flood.md)
- [A swamped host paid for old hellos](a-swamped-host-paid-for-old-hellos.md)
- [A publisher could aim a takedown at another's lecture](a-swapped-edition-aimed-a-takedown.md)
- [A takedown left a file that had been set aside](a-takedown-left-a-file-aside.md)
- [A takedown waited behind other orders](a-takedown-waited-behind-other-orders.md)
- [A copy that was taken down was replaced](a-takedown-was-repaired.md)
- [A tiny copy rotted at its home](a-tiny-copy-rotted-at-its-home.md)
- [A transfer on a very fast link never ended](a-transfer-that-never-ended.md)
- [A true write-off behind a cut gave a false 404](a-true-write-off-behind-a-cut.md)
- [A write-off of a running machine undid its vouch](a-vouch-and-then-a-write-off.md)
- [A vouch that was given behind a cut left its gap, and did not say so](a-vouch-as-a-cut-heals.md)
- [A vouch brought back a lost write-off](a-vouch-brought-back-a-lost-write-off.md)
- [A vouch overtook the write-off of restored machines](a-vouch-overtook-a-write-off.md)
- [A gap that was vouched for came back](a-vouched-gap-comes-back.md)
- [A laptop that waited for labs did not say that it votes](a-waiting-laptop-was-not-voting.md)
- [A witness without UDP came too late among many silent addresses](a-witness-by-tcp-came-too-late.md)
- ["All is well" just after every keeper had rebooted](all-is-well-after-every-reboot.md)
- [An edition that was down hid a swap](an-edition-that-was-down-hid-a-swap.md)
- [Another login answered at the API's port](an-impostor-at-the-apis-port.md)
- [An order that was handed to a revoked node went nowhere, with exit code 0](an-order-given-to-a-shunned-node.md)
- [An overloaded node kept a wrong successor](an-overloaded-node-kept-a-wrong-successor.md)
- [Another login's unread listings stopped the owner's Git LFS](another-login-held-all-listings.md)
- [Another login's slow downloads stopped the owner's gets](another-login-held-every-body.md)
- [Another login could own `localhost`, or shut the node's user out](another-login-took-localhost.md)
- [B1: two rings for more than 40 rounds](b1-two-rings.md)
- [B2, in part: two leaders replaced each other's lists for ever](b2-a-lasting-cut.md)
- [B2, in part: what a change of keepers costs](b2-cheaper-changes.md)
- [B2, in part: lists of laptops changed without room to](b2-laptops-change-lists-too-often.md)
- [B2, in part: changes of keepers that could wait, and searches that found nothing](b2-work-that-can-wait.md)
- [B3, in part: gets missed their time as most labs closed](b3-gets-as-most-labs-close.md)
- [B3, in part: an overloaded node answered after its ten seconds](b3-late-answers-in-an-overload.md)
- [B4: a put leaves five copies or more (open)](b4-five-copies.md)
- [B5: a node without UDP never worked](b5-no-udp.md)
- [Bugs, and what found them](bugs.md)
- [The hosts of `busy-hosts` shrank with the calm](busy-hosts-shrank-with-the-calm.md)
- [Labs that were closing took their leaders' room](closing-labs-crowded-their-leaders.md)
- [A leader compared the counts of two spans](counts-of-two-spans.md)
- [Two machines that called each other at once never met](crossing-calls.md)
- [D1, D2: documents that were not true](d1-d2-documents.md)
- [Nodes that were deaf behind thousands of takedowns](deaf-behind-takedowns.md)
- [`dev --dir` killed two machines before its network had recovered](dev-killed-too-soon.md)
- [A path with `./` was "not found", and `fetch -o -` made a file](dots-and-a-dash.md)
- [A drain never ended on a guest, or with a journal that fails](drain-of-a-guest.md)
- [`drain` did not end on a volume that had turned read-only](drain-of-a-read-only-volume.md)
- [A machine was drained while its store was not mounted](drain-of-an-unmounted-store.md)
- [A drain never ended on a node that may not store](drain-without-the-right-to-store.md)
- [A holder counted the copies of emptied disks for minutes](emptied-partners-wait-in-line.md)
- [When every keeper rested, a new reader got nothing](every-keeper-rests.md)
- [False hints used up the room for a true one](false-hints-used-up-the-room.md)
- [`fetch` could not follow an edition that changed what a name is](fetch-cannot-follow-an-edition.md)
- [`fetch` wrote through a link, and left a path with another file's bytes](fetch-through-a-link.md)
- [A file that was being put back into the store was deleted](files-put-back.md)
- [Two data folders that no longer started](folders-that-did-not-start.md)
- [The founder was asked again too late](founder-asked-too-late.md)
- [A node whose disk is full opens no new edition by name (open)](full-disk-and-names.md)
- [False 404s that came through the upgrade from data format 3](gaps-across-the-upgrade.md)
- [A file was served under a false sum, and two files shared a tag](gateways-took-a-manifests-word.md)
- [H1: orders that never reached all nodes](h1-orders-never-agree.md)
- [H10: no descriptors, and folders that were deleted](h10-descriptors-and-deleted-folders.md)
- [H2: a newcomer, and a revocation, behind thousands of takedowns](h2-orders-behind-takedowns.md)
- [H3: any local login could fill a node's memory, or pin its spool](h3-clients-fill-memory.md)
- [H4: a full send buffer stopped the node](h4-full-send-buffer.md)
- [H5: the Debian package's service could not start](h5-debian-service.md)
- [H5: a restored authority renewed nobody](h5-restored-authority.md)
- [H5: the manual's write-off was refused after every disk was emptied](h5-write-off-after-reimaging.md)
- [H6: a renewal could end a good certificate](h6-renewal-by-a-reset-clock.md)
- [H6: one write-off that was dated ahead disabled all later ones](h6-write-off-dated-ahead.md)
- [H7: three ways in which lists of keepers froze](h7-lists-that-froze.md)
- [H8: a drain that never ended](h8-drain-never-ends.md)
- [H9: a hung disk kept a node from stopping, and cut a body short](h9-hung-disk.md)
- [H9: a large put, `/files/` and the commands answered late, or never](h9-late-answers.md)
- [H9: naming a course was answered late, or never](h9-naming-calls.md)
- [Another login took a node past 500 MB, with headers or lists of orders](headers-and-orders-filled-memory.md)
- [Heartbeats kept two holders' news waiting](heartbeats-kept-news-waiting.md)
- [Heirs handed off, and their leader did not ask](heirs-that-nobody-asked.md)
- [Holes in a new view were taken for deaths](holes-in-a-new-view.md)
- [Places that brought nothing did not yield](idle-places-did-not-yield.md)
- [Four faults of installing](installing.md)
- [L1: a takedown erased blobs that nobody had named](l1-takedown-erases-others.md)
- [L10: the scrub missed a quarter of the copies](l10-scrub-after-restarts.md)
- [L11: `fetch` ruined a finished file, and replaced `/dev/null`](l11-fetch-destroys-files.md)
- [L11: a node destroyed the files in its `--data`](l11-foreign-data-folder.md)
- [L12: `fetch` overwrote a user's changes, and did not sync](l12-fetch-overwrites-changes.md)
- [L12: `get -o` tore the file that it was to replace](l12-get-tears-a-file.md)
- [L12: `authority issue` overwrote a credential](l12-issue-overwrites.md)
- [L12: a file that shrank during `publish` was published short](l12-publish-of-a-changing-file.md)
- [L2: a read-only store served nothing, and was then drained of nothing](l2-read-only-disk.md)
- [L3: a campus's dead machines counted as asleep](l3-dead-campus-asleep.md)
- [L4: repair over a slow link timed out all at once](l4-repair-on-a-slow-link.md)
- [L5: `publish` succeeded on rotten copies](l5-publish-on-rotten-copies.md)
- [L6: a refused edition overruled a confirmed one](l6-refused-edition.md)
- [L7: copies on hung volumes counted as live](l7-dead-volumes.md)
- [L8: copies that were counted on old hearsay](l8-copies-counted-on-hearsay.md)
- [L8: last copies waited for other holders' third ones](l8-last-copies-waited.md)
- [L9: three small ways to lose a copy](l9-store-mishaps.md)
- [Labs were taken for laptops after a mass restart](labs-taken-for-laptops.md)
- [Labs that returned together served what was taken down](labs-that-return-together.md)
- [Laptops waited five minutes beside labs that were full](laptops-waited-beside-full-labs.md)
- [Late 503s on a host that is many times overloaded (open)](late-503s-on-a-tiny-host.md)
- [Git LFS behind a TLS proxy was sent to `http://`](lfs-behind-tls.md)
- [A Git LFS object that took over six minutes to arrive could not be pulled](lfs-long-proofs.md)
- [Git LFS offered objects that nobody had pushed](lfs-offers-what-it-lacks.md)
- [`git lfs push` timed out on a slow uplink](lfs-push-on-a-slow-uplink.md)
- [One listing, or many LFS batches, took a node past 300 MB](listings-and-batches-filled-memory.md)
- [Requests that waited for room filled the memory](listings-that-waited-for-room.md)
- [Lists lagged behind reboots, and that cost a vouch](lists-lagged-behind-reboots.md)
- [Many puts at once over a slow uplink were all refused](many-puts-on-a-slow-uplink.md)
- [700,000 small blobs took a node past 300 MB](many-small-blobs.md)
- [`fetch` of many small files never ended on a slow link](many-small-files-on-a-slow-link.md)
- [Spread keepers that all returned were left in a gap](margin-given-up-too-soon.md)
- [Memory that no budget counted](memory-that-no-budget-counted.md)
- [In a gap the web page could not name a new course](naming-in-a-gap.md)
- [A copy was deleted on the word of holders that had died since](old-vouches.md)
- [One keeper on a slow line held up everybody's repair](one-slow-keeper.md)
- [B2 to B5, S7 and T4: how they first showed](open-under-load.md)
- [Orders that met a full disk were never saved](orders-that-met-a-full-disk.md)
- [A woken node served its own copy of a blob that was taken down](own-copy-after-a-takedown.md)
- [A published page could not load its own modules or fonts](pages-and-their-modules.md)
- [An empty argument, or `..` after a link, named another file](paths-that-named-another-file.md)
- [Behind a proxy, `Host: localhost` needed no token](proxy-clients-need-no-token.md)
- [`git lfs prune` trusted an upload that another node had refused](prune-trusted-another-nodes-refused-upload.md)
- [A put was acknowledged with a holder that had long been dead](put-counts-dead-holders.md)
- [A range of no bytes got 206, and some refusals were not JSON](ranges-of-no-bytes.md)
- [rclone joined two editions of a file](rclone-joins-two-editions.md)
- [Three readers kept all of a holder's bodies open](readers-kept-every-body-open.md)
- [Records named only the dead](records-named-only-the-dead.md)
- [A redirect turned a write into a read, which passed for success](redirect-passes-for-a-write.md)
- [A renewal overwrote a newer credential](renewal-overwrites-a-credential.md)
- [A running node never used the `--join` list of a renewal](renewed-join-list.md)
- [S1: a reader that saved up a cost](s1-banked-cost.md)
- [S2: `publish` followed a link that was swapped in](s2-publish-follows-a-link.md)
- [S3: a publisher that stopped the repair of anybody's blob](s3-false-holders.md)
- [S4: false hints blocked a file's sum](s4-false-hints.md)
- [S4: a publisher could block any course's name](s4-second-claim.md)
- [S5: a publisher that filled the key indexes, or kept a holder hashing](s5-full-indexes-and-endless-hashing.md)
- [S6: a hidden order, and tickets that outlived an order](s6-hidden-orders-and-old-tickets.md)
- [S7: a keeper has a blob stored that no publisher put (open)](s7-a-blob-that-nobody-put.md)
- [S7: many readers together deafened a keeper](s7-many-readers.md)
- [S7: members learnt keys that nobody gave them](s7-members-learn-keys.md)
- [S7: what one rogue keeper forged outlasted its revocation (fixed in part)](s7-one-rogue-keeper.md)
- [Settings and text were misread in silence](settings-and-text-misread.md)
- [A flood of gets made each get dearer](slow-bodies-under-congestion.md)
- [A slow disk never sent its largest copies](slow-disks-and-large-copies.md)
- [A small upload was refused after 19 seconds](small-uploads-refused-late.md)
- [A title stayed blocked after its claim was taken down](squatters-title.md)
- [Do surplus copies ever go?](surplus-copies.md)
- [T1: a trial that measured nothing](t1-prices-and-not-yet-met.md)
- [T2, T3: a judge that was wrong, and too kind](t2-t3-the-judge.md)
- [T4: two stories that held only on their own seeds, and two checks that had lost their edge](t4-stories-bound-to-their-seeds.md)
- [T4: tests that held only on their own seed](t4-tests-on-other-seeds.md)
- [A takedown went ahead in doubt](takedown-in-doubt.md)
- [Small takedowns that waited for a large one](takedowns-behind-a-large-one.md)
- [Takedowns that the gateways missed](takedowns-that-gateways-missed.md)
- [Tests of large bodies starved each other under the race detector](tests-starved-under-the-race-detector.md)
- [Where a witness's proof runs out (open)](the-bounds-of-a-witness.md)
- [A founder's death left a doubt on some seeds](the-founder-alone-off-a-campus.md)
- [Under loss the ring dropped the living, and kept the dead too long](the-gauge-of-loss.md)
- [The judge gave a clone its original's vote](the-judge-gave-a-clone-its-originals-vote.md)
- [`ok-to-stop` judged only the last of two campuses](the-last-of-two-campuses.md)
- [A storm demanded puts behind its own last cut](the-last-vouch-behind-the-drills-cut.md)
- [A storm's last vouch demanded 404s that only an order can bring](the-last-vouch-demands-too-much.md)
- [Third copies waited through repeated power cuts](third-copies-waited-through-power-cuts.md)
- [Two keepers without a history confirmed a forged one](two-empty-witnesses.md)
- [Two fetches into one folder destroyed a file of the user's](two-fetches-lose-a-file.md)
- [Two publishers took all of a keeper's places for puts](two-publishers-took-every-place.md)
- [The two situations in which a 404 can still be false](two-situations.md)
- [Two storms ended without their 404s](two-storms-without-404s.md)
- [Two tests failed on a busy machine](two-tests-failed-on-a-busy-machine.md)
- [Two tests of key records that were themselves wrong](two-tests-that-were-wrong-about-records.md)
- [Two ways round a reader's share](two-ways-round-a-readers-share.md)
- [A restarted laptop could wait over a minute for its votes](votes-after-a-stale-report.md)
- [A restart among laptops cost five minutes of votes](votes-among-laptops.md)
- [W1: a write-off turned a doubt into a false 404](w1-write-off-404.md)
- [W10: a wrong `--api` said "not found"](w10-api-with-a-path.md)
- [W10: a note was taken under a key that was not a note's](w10-note-under-any-key.md)
- [W10: `rclone sync` kept a changed file of the same size](w10-rclone-keeps-a-changed-file.md)
- [W10: a stale edition was called confirmed for two seconds](w10-stale-name.md)
- [W11: one campus's old disks gave false 404s](w11-one-campus-restored.md)
- [W12: a lone witness that is no keeper was missed](w12-a-lone-witness.md)
- [W13: one rogue keeper and a cut give a 404 (open)](w13-a-rogue-keeper-and-a-cut.md)
- [W13: a title was claimed again behind a cut, and a fast clock misordered editions](w13-titles-and-clocks.md)
- [W2: an old write-off started a history afresh](w2-replayed-write-off.md)
- [W3: a witness in reach was not heard](w3-a-witness-in-reach.md)
- [W4: the data folder of another network](w4-another-networks-folder.md)
- [W5: a large file could not be read by its sum while absent keys were in doubt](w5-sums-in-doubt.md)
- [W6: an acknowledged Git LFS object got 404](w6-not-found-after-a-push.md)
- [W7: a new member published the old member's record](w7-old-members-record.md)
- [W8: a revocation's date hid a course, and a takedown did not end an edition](w8-revocations-and-editions.md)
- [W9: `fetch` and `ls` said *not found* while in doubt](w9-commands-deny-a-path.md)
- [W9: a paused node called a sound upload invalid](w9-paused-upload.md)
- [W9: `where` and `doctor` were sure while in doubt](w9-where-and-doctor.md)
- [Three faults where the fixes for names and for reboots met](where-the-fixes-met.md)
- [Why the founder stopped](why-the-founder-stopped.md)
- [Witnesses on a ring of their own came too late](witnesses-on-another-ring.md)
