# The journal: bugs

`tools/index-journal` writes this list.

- [A false 404 in the second after a heal](404-in-the-second-after-a-heal.md)
- [One bad sector, or a read-only folder, kept a node from starting](a-bad-sector-stopped-a-node.md)
- [A large file that had been taken down was acknowledged again](a-banned-file-was-acknowledged.md)
- [A blank line in a list took a whole course down](a-blank-line-took-a-course-down.md)
- [The page published what a linked ignore file lists](a-browser-hides-a-linked-ignore-file.md)
- [Some gets of a burst on a slow link were refused](a-burst-on-a-slow-link-is-refused.md)
- [A busy disk was taken for a dead one, and the fleet collapsed](a-busy-disk-was-taken-for-a-dead-one.md)
- [A whole campus began its roster with its one keeper](a-campus-began-with-its-one-keeper.md)
- [A campus that is restored to when it was alone takes puts that the others deny](a-campus-restored-to-when-it-was-alone.md)
- [One campus's firewall made guests of the others' labs (open where one campus is not upgraded)](a-campus-whose-probes-cannot-get-out.md)
- [Thirty downloads of one zip deadlocked the node](a-class-downloading-a-zip-broke-it.md)
- [A class left a sound lab](a-class-leaves-a-sound-lab.md)
- [A class that opened one Markdown file jammed the public site](a-class-opening-notes-jammed-the-site.md)
- [A comparison forgot which copies were still to be told of](a-comparison-forgot-what-was-to-be-told.md)
- [A copy made way for nothing](a-copy-made-way-for-nothing.md)
- [A copy that dripped held its blob at two copies](a-copy-that-drips.md)
- [A correction opened a sealed exam](a-correction-opened-a-sealed-exam.md)
- [A restricted course was open once no record of it was left](a-course-with-no-record-left-was-open.md)
- [A crowd of guests fed on itself (open)](a-crowd-of-guests-fed-on-itself.md)
- [A cut between two campuses made a third copy and delete in a loop](a-cut-made-a-third-campus-copy-in-a-loop.md)
- [A cut-off campus could not open by name what its lab followed](a-cut-off-campus-cannot-name-what-it-follows.md)
- [A cut-off campus missed copies that its labs had](a-cut-off-campus-missed-its-own-copies.md)
- [A cut passed for a restart, and was asked about twice](a-cut-passed-for-a-restart.md)
- [A damaged inode stopped a node](a-damaged-inode-stopped-a-node.md)
- [A day's rounds were counted with the looks at the title](a-days-rounds-were-counted-with-the-title.md)
- [A dead campus without copies counted as closed](a-dead-campus-counted-as-closed.md)
- [One dead lab slowed every read by name](a-dead-lab-slowed-reads-by-name.md)
- [A journal that was deleted under a running node went unnoticed](a-deleted-journal.md)
- [A deletion that had failed was carried out later, on stale word](a-deletion-on-stale-word.md)
- [A blob that was taken down stayed on a disk that had once refused to delete it](a-deletion-that-failed-once.md)
- [A deputy that never heard enough](a-deputy-that-never-heard-enough.md)
- [A disk at the store was not unmounted](a-disk-at-the-store-was-not-unmounted.md)
- [A node wrote beneath a disk that was mounted late, and never used one that came back](a-disk-that-was-mounted-late.md)
- [A distant lecturer could not withdraw a shared course](a-distant-lecturer-could-not-withdraw.md)
- [A doubt kept a proposal from being outbid](a-doubt-kept-a-proposal-from-being-outbid.md)
- [A leader reports a doubt that has ended](a-doubt-that-is-reported-too-long.md)
- [Keepers that were cut off from a drain listed that lab as missing for good](a-drain-behind-a-cut-stayed-missing.md)
- [A drain waited behind routine upkeep](a-drain-behind-routine-upkeep.md)
- [A drain missed files that had just been put into the store](a-drain-missed-files-that-were-just-put-back.md)
- [A drain missed files that went with the journal](a-drain-misses-files-that-went-with-the-journal.md)
- [A drained clone hid the original's death](a-drained-clone-hid-a-death.md)
- [A drip outlasted its fault](a-drip-outlasted-its-fault.md)
- [A journal that could not be compacted cost the votes](a-failed-compaction-cost-the-votes.md)
- [A lecture broke off after the link was back](a-failed-read-ahead-ended-a-lecture.md)
- [A fast clock left an exam shut](a-fast-clock-left-an-exam-shut.md)
- [A fetch could run 32 MB ahead of its disk](a-fetch-ran-far-ahead-of-its-disk.md)
- [A fetched folder that had become a file stayed](a-fetched-folder-became-a-file.md)
- [A drain forgot a few files that went while the node was down](a-few-files-were-forgotten.md)
- [A fingerprint hid a drain](a-fingerprint-hid-a-drain.md)
- [A range from byte 0 joined two editions](a-first-range-joined-two-editions.md)
- [A flag that said "false" confirmed](a-flag-that-said-no-confirmed.md)
- [A folder that became a file kept a partial download](a-folder-that-became-a-file-kept-a-part.md)
- [`doctor` did not see why a folder was refused, and a read-only one does not start](a-folder-that-will-not-start.md)
- [A followed copy outlasted its takedown](a-followed-copy-outlasted-its-takedown.md)
- [A followed course could not be listed on a slow link](a-followed-course-could-not-be-listed.md)
- [A followed course opened late with no network](a-followed-course-opened-late-offline.md)
- [A follower kept the first keepers of a mass start](a-follower-kept-the-first-keepers.md)
- [A course was called whole after its name had passed to another owner](a-follower-stayed-with-the-former-owner.md)
- [A form that was cut short was published](a-form-cut-short-was-published.md)
- [A former keeper refused a block's leader (fixed)](a-former-keeper-refused-a-blocks-leader.md)
- [A former keeper that knew the key was not asked](a-former-keeper-was-not-asked.md)
- [A freed blob's 503 had no Retry-After](a-freed-blobs-503-had-no-retry-after.md)
- [A fresh start undid every revocation and takedown](a-fresh-start-forgot-the-orders.md)
- [A frozen disk shut every name](a-frozen-disk-shut-every-name.md)
- [A gap hid a sealing](a-gap-hid-a-sealing.md)
- [A gap in the Wi-Fi, or a long pause, ended a lecture](a-gap-or-a-pause-ended-a-lecture.md)
- [A gap that one keeper alone has](a-gap-that-one-keeper-alone-has.md)
- [A get whose holders were cut off cost too many datagrams (open on a few seeds)](a-get-behind-a-cut-searched-twice.md)
- [A get that waited behind its node's other gets was refused](a-get-behind-its-nodes-others-was-refused.md)
- [A get gave up just as the labs came back](a-get-gave-up-as-the-labs-came-back.md)
- [A guard judged one course, and the change went to another](a-guard-judged-another-course.md)
- [A guest kept its list of dead keepers](a-guest-kept-a-list-of-dead-keepers.md)
- [A guest went on calling the dead](a-guest-went-on-calling-the-dead.md)
- [One lost datagram delayed a fourth copy by 20 s, or made a fifth](a-holder-missed-its-record.md)
- [A put was acknowledged with a holder whose disk had died](a-holder-whose-disk-died.md)
- [A hung disk held a followed file, and `follow`, for ever](a-hung-disk-held-a-followed-file.md)
- [A run folder that hung would have stopped the node](a-hung-run-folder-held-the-lock.md)
- [A journal that was cut short passed for sound if its mark was damaged too](a-journal-without-its-mark.md)
- [A killed `fetch` left empty hidden files](a-killed-fetch-left-empty-parts.md)
- [A lab in the middle of an update named no course to a cut-off campus](a-lab-in-mid-update-named-no-course.md)
- [A lab named an edition that it knew to be withdrawn](a-lab-named-a-withdrawn-edition.md)
- [A lab that drops large packets counted as live](a-lab-that-drops-large-packets.md)
- [A lab with a rate limit named none of its courses to a cut-off campus](a-lab-with-a-rate-limit-named-no-course.md)
- [A lab without its disk said that it was empty](a-lab-without-its-disk-said-it-was-empty.md)
- [A lagging view asked the living first](a-lagging-view-asked-the-living-first.md)
- [A reader whose credential had lapsed was not always told](a-lapsed-reader-was-not-told.md)
- [A laptop that went on battery uploaded its store](a-laptop-on-battery-uploaded-its-store.md)
- [A laptop with only IPv6 asked its campus for bodies by IPv4](a-laptop-with-only-ipv6-borrowed-by-ipv4.md)
- [A laptop without UDP served a taken-down blob](a-laptop-without-udp-served-a-taken-down-blob.md)
- [A large takedown hung on the node that took it](a-large-takedown-hung-on-one-node.md)
- [A takedown of thousands of parts took minutes (open for separate orders)](a-large-takedown.md)
- [A late disk that took no copy hid those beneath it](a-late-disk-without-room.md)
- [A late mount made a node delete its whole store](a-late-mount-deleted-the-store.md)
- [A node went back an edition when its disk was mounted late](a-late-mount-went-back-an-edition.md)
- [A late probe counted for another campus](a-late-probe-counted-for-another-campus.md)
- [A storm that was late was not judged further](a-late-storm-was-not-judged-further.md)
- [A lecture played on after its takedown](a-lecture-played-on-after-its-takedown.md)
- [A keeper fetched a lecture twice](a-lecture-was-fetched-twice.md)
- [A life that was lost before the upgrade was missed at a second start](a-life-lost-before-the-upgrade.md)
- [A link from the browser's address bar was refused](a-link-from-the-address-bar-was-refused.md)
- [A list was dated after an order that its leader lacked](a-list-dated-after-an-order-that-it-lacked.md)
- [A list in much doubt was replaced too late, and then refused puts](a-list-in-doubt-was-replaced-too-late.md)
- [A list shrank to four behind a cut, and two crashes then ended every 404](a-list-shrank-to-four-behind-a-cut.md)
- [A write-off leaves out emptied keepers whose list only a laptop knows](a-list-that-only-a-laptop-knows.md)
- [A local read waited for the orders](a-local-read-waited-for-the-orders.md)
- [A log file on a read-only disk stopped a lab](a-log-file-stopped-a-lab.md)
- [A log that nobody read killed a node, and hung the enrolment server](a-log-without-a-reader.md)
- [A long get died with its source](a-long-get-died-with-its-source.md)
- [`/v1/lookup` named the next node while the owner stalled](a-lookup-named-the-next-node.md)
- [A lookup passes over an owner that pauses](a-lookup-passes-over-a-paused-owner.md)
- [A newcomer's lookup went in a circle](a-lookup-went-in-a-circle.md)
- [A missed tag waits behind routine checks](a-missed-tag-waits-behind-routine-checks.md)
- [An `rclone mount` fails reads after a new edition](a-mount-fails-reads-after-an-edition.md)
- [One campus's narrow uplink retired the lone labs of the others](a-narrow-uplink-retired-sound-labs.md)
- [Copies behind a campus's narrow uplink counted as live](a-narrow-uplink-was-never-judged.md)
- [A leader disbelieved the keepers whose votes it needed](a-needed-vote-was-disbelieved.md)
- [A new guest asked only one helper, which was short of room](a-new-guest-asked-one-short-helper.md)
- [A lab that never held a blob could not be drained](a-new-lab-never-drained.md)
- [A new laptop's `course list` omitted unlisted courses](a-new-laptop-omits-unlisted-courses.md)
- [A publish from a new laptop undid a withdrawal](a-new-laptop-undid-a-withdrawal.md)
- [A newcomer never stood in for leaders in crash loops (fixed)](a-newcomer-never-stood-in.md)
- [The write-off of a newcomer ended all 404s](a-newcomers-write-off-ended-all-404s.md)
- [A night left one campus alone, and its backup gave false 404s](a-night-left-one-campus-alone.md)
- [A node whose disk had dropped off moved to the bare mount point](a-node-moved-beneath-its-mount.md)
- [A node that was out of descriptors asked its own user for a token](a-node-out-of-descriptors-asked-for-a-token.md)
- [A node's note kept its disk from being mounted again](a-note-blocked-a-fuse-mount.md)
- [A note that could not be erased passed a backup off as a restart](a-note-that-could-not-be-erased.md)
- [A run note passed a restored folder off as a restart](a-note-vouched-for-other-files.md)
- [Others' queues brought a keeper's pace down to nothing](a-pace-that-spiralled-down.md)
- [A founder that ran as the service passed for a copy](a-packaged-founder-passed-for-a-copy.md)
- [A padded number withdrew another edition](a-padded-number-withdrew-another-edition.md)
- [A page made the browser call other sites without consent (open in Firefox)](a-page-called-other-sites-without-consent.md)
- [Another course's page could read a restricted course](a-page-could-read-a-restricted-course.md)
- [A published page learnt what the reader's node had read](a-page-timed-the-cache.md)
- [A broken invariant ended a node for good, or left it hanging](a-panic-among-the-layers.md)
- [A pause dropped a course from the catalogue](a-pause-dropped-a-course-from-the-catalogue.md)
- [A look into the page cache stopped the whole process](a-peek-slept-in-a-raw-call.md)
- [A permanent copy was charged for ever](a-permanent-copy-was-charged-for-ever.md)
- [A pinned link fetched another edition](a-pinned-link-fetched-another-edition.md)
- [A pinned player stopped offline after an update](a-pinned-player-stopped-offline.md)
- [An upload's plan lay outside the bound on memory](a-plan-lay-outside-the-bound.md)
- [Root's `fetch` resumed a file that another login had planted](a-planted-partial-file.md)
- [A link that drops its excess was sent many times what it carried](a-policed-link-was-flooded.md)
- [A keeper that had found its clone said that it could reboot](a-power-cut-just-after-clones.md)
- [A probe from within a campus's border made a member](a-probe-from-within-the-border.md)
- [A remembered proof outlived a takedown](a-proof-outlived-a-takedown.md)
- [A public edition was called sealed](a-public-edition-was-called-sealed.md)
- [A publisher had honest keepers named for revocation, and took them past 300 MB (open for the memory)](a-publisher-framed-honest-keepers.md)
- [A put that was tried again waited for a repair](a-put-waited-for-its-own-repair.md)
- [A put waited for the dead twice](a-put-waited-for-the-dead-twice.md)
- [An acknowledged put was called freed](a-put-was-called-freed.md)
- [A quota kept an exam shut, and refused an undo](a-quota-kept-an-exam-shut.md)
- [A quota refused an undo](a-quota-refused-an-undo.md)
- [A reader could have a holder hash 128 bodies at once](a-reader-had-128-bodies-opened.md)
- [A rebooted laptop waited twice for its votes](a-rebooted-laptop-waited-twice-for-its-votes.md)
- [A record outlived its takedown in its reservation](a-record-outlived-its-takedown-in-its-reservation.md)
- [A put that waited for a quorum borrowed other puts' time](a-refusal-borrowed-time.md)
- [A claim that was refused blocked a course](a-refused-claim-blocked-a-course.md)
- [A write-off carried out a takedown that had been refused, and not those that a restore had undone](a-refused-takedown-was-carried-out.md)
- [A refused withdrawal hid a later edition](a-refused-withdrawal-hid-a-later-edition.md)
- [`fetch` could lose a save where a rename always replaces](a-rename-that-always-replaces.md)
- [A renewal overwrote a new credential that it could not read](a-renewal-overwrote-what-it-could-not-read.md)
- [A node that reopened its folder dropped a call](a-reopening-dropped-a-call.md)
- [A repair fetched what a put was bringing](a-repair-fetched-what-a-put-was-bringing.md)
- [A repeated `takedown --erase-parts` erased no parts, with exit code 0](a-repeated-erasure-erased-nothing.md)
- [A repeated get never said "lost"](a-repeated-get-never-said-lost.md)
- [A disk that was mounted over another was mishandled](a-replaced-disk-was-called-unmounted.md)
- [A fleet that was replaced lab by lab refused puts](a-replaced-fleet-refused-puts.md)
- [A snapshot that the kernel reported passed for a pause](a-reported-snapshot-passed-for-a-pause.md)
- [Another login acted as the node's user, through a port that was used again](a-reset-connections-port.md)
- [A resit had the first sitting's code](a-resit-had-the-first-sittings-code.md)
- [A restart forgot that a volume was missing](a-restart-forgets-a-missing-volume.md)
- [A restart forgot that a lab was away (mended)](a-restart-forgot-that-a-lab-was-away.md)
- [A restarted node never got past dead referrals](a-restarted-node-never-got-past-dead-referrals.md)
- [A restore of every disk undid orders](a-restore-of-every-disk-undid-orders.md)
- [A restore of stores alone loses names](a-restore-of-stores-alone-loses-names.md)
- [A restored authority expelled four labs at once](a-restored-authority-expelled-four-labs-at-once.md)
- [A restored authority honoured tokens that had been spent or withdrawn](a-restored-authority-honours-old-tokens.md)
- [A restored keeper counted as restarted if it had synced no record since the backup](a-restored-keeper-counted-as-restarted.md)
- [A restored lab was drained without its store's disk](a-restored-lab-drained-without-its-disk.md)
- [A retired list came back when a campus was lost](a-retired-list-came-back.md)
- [A retirement took more than it had listed](a-retirement-took-more-than-it-listed.md)
- [A returning node served a taken-down blob](a-returning-node-served-a-taken-down-blob.md)
- [A revoked keeper and a restored campus took puts that the others denied](a-revoked-keeper-and-a-restored-campus.md)
- [A revoked lab advised a write-off](a-revoked-lab-advised-a-write-off.md)
- [A revoked lecturer's course left the search, though its assistant went on](a-revoked-lecturers-course-left-the-search.md)
- [A rollback to a longer log was not witnessed](a-rollback-to-a-longer-log.md)
- [A clock that was set back hid a rollback](a-rollback-under-a-wrong-clock.md)
- [In a rolling upgrade, an upgraded node's puts were refused](a-rolling-upgrade-refuses-puts.md)
- [A search dropped or repeated the course that it named](a-search-mishandled-the-course-that-it-named.md)
- [A second founder denied the real network's blobs (its permanent gap is open)](a-second-founder.md)
- [A second start hid a rollback from its witness](a-second-start-hid-a-rollback.md)
- [A seek in a file of no known type panicked](a-seek-in-an-untyped-file-panicked.md)
- [A short list kept its margin low](a-short-list-kept-its-margin-low.md)
- [Three silent labs of nine stopped all publishing](a-silent-quorum-stopped-publishing.md)
- [Any site could embed the public site's files by hiding its name (open at one address)](a-site-embedded-by-hiding-its-name.md)
- [A node served a followed file that the public site had said was taken down](a-sites-takedown-was-forgotten.md)
- [A file on a slow bad sector was read again at every audit](a-slow-bad-sector-was-read-for-ever.md)
- [A slow disk ran a node out of threads](a-slow-disk-took-all-threads.md)
- [A lab machine on a slow link held up its campus's gets](a-slow-lab-holds-up-its-campus.md)
- [A laptop whose link had become slow blamed the uplink, and refused its user](a-slow-laptop-blamed-the-uplink.md)
- [A slow leader holds up the others](a-slow-leader-held-up-the-others.md)
- [A listing that timed out passed for an open course](a-slow-listing-passed-for-an-open-course.md)
- [One slow reader held another's get for minutes](a-slow-reader-held-a-get.md)
- [A slow reader was taken for a slow relay](a-slow-reader-was-taken-for-a-slow-relay.md)
- [An upgrade of one machine after another leaves a gap](a-slow-upgrade-leaves-a-gap.md)
- [A smaller fifth keeper stopped all puts](a-smaller-fifth-keeper-stopped-all-puts.md)
- [A squatter outlasted the takedown of its claim](a-squatter-with-odd-claims.md)
- [A staggered power-off cost a list its full margin](a-staggered-power-off.md)
- [Through a stale node, `fetch` and rclone deleted a newer edition's files](a-stale-node-deleted-newer-files.md)
- [A course that had been published again was called withdrawn](a-stale-withdrawal.md)
- [A starting node believed one stale neighbour](a-starting-node-believed-one-stale-neighbour.md)
- [A node that ended just after a late mount left copies beneath it](a-stop-left-copies-beneath-a-mount.md)
- [A fresh disk at `store/` was called foreign, and a link there got an obscure error](a-store-on-another-disk-was-refused.md)
- [A store on a volume of its own was measured by the wrong disk](a-store-on-its-own-volume.md)
- [A storm counted the room of laptops that are no keepers](a-storm-counted-the-room-of-laptops.md)
- [A student's machine gave the cache its spare disk](a-students-machine-gave-the-cache-its-disk.md)
- [A sudden flood of gets leaves under 80% of the best](a-sudden-flood.md)
- [A swamped host paid for old hellos](a-swamped-host-paid-for-old-hellos.md)
- [A publisher could aim a takedown at another's lecture](a-swapped-edition-aimed-a-takedown.md)
- [A takedown left a file that had been set aside](a-takedown-left-a-file-aside.md)
- [A takedown waited behind other orders](a-takedown-waited-behind-other-orders.md)
- [A copy that was taken down was replaced](a-takedown-was-repaired.md)
- [A timed opening gave up at a restart](a-timed-opening-gave-up.md)
- [A tiny copy rotted at its home](a-tiny-copy-rotted-at-its-home.md)
- [An `api-token` of zeros was kept for ever](a-token-of-zeros-was-kept.md)
- [A transfer on a very fast link never ended](a-transfer-that-never-ended.md)
- [A true write-off behind a cut gave a false 404](a-true-write-off-behind-a-cut.md)
- [Truncating the file of sessions killed a lab](a-truncated-file-of-sessions-killed-a-lab.md)
- [A verification looked up no holder](a-verification-looked-up-no-holder.md)
- [A write-off of a running machine undid its vouch](a-vouch-and-then-a-write-off.md)
- [A vouch that was given behind a cut left its gap, and did not say so](a-vouch-as-a-cut-heals.md)
- [A vouch brought back a lost write-off](a-vouch-brought-back-a-lost-write-off.md)
- [A vouch failed through an older node](a-vouch-failed-through-an-older-node.md)
- [A vouch behind a cut named only the keepers near its node](a-vouch-named-only-near-keepers.md)
- [A vouch passed over a write-off that it could not read](a-vouch-over-an-unreadable-write-off.md)
- [A vouch overtook the write-off of restored machines](a-vouch-overtook-a-write-off.md)
- [A plain vouch skipped a former keeper that had become a guest](a-vouch-skipped-a-guest.md)
- [A gap that was vouched for came back](a-vouched-gap-comes-back.md)
- [A laptop that waited for labs did not say that it votes](a-waiting-laptop-was-not-voting.md)
- [A wipe was approved while an audit had just found a last copy (mended)](a-wipe-was-approved-amid-an-audit.md)
- [A withdrawal changed the readers](a-withdrawal-changed-the-readers.md)
- [A withdrawal hid the editions that a takedown must erase](a-withdrawal-hid-what-must-be-erased.md)
- [A withdrawal left the other publisher's twin](a-withdrawal-left-the-other-publishers-twin.md)
- [A withdrawal uncovers earlier reboots (no safe fix exists)](a-withdrawal-uncovered-earlier-reboots.md)
- [A witness without UDP came too late among many silent addresses](a-witness-by-tcp-came-too-late.md)
- [A write-off passed over keepers with failing disks](a-write-off-passed-over-failing-disks.md)
- [A write-off waited for ever for a machine with no say](a-write-off-waited-for-a-machine-with-no-say.md)
- [A campus that was out of reach got a yes to a wipe](a-yes-for-a-campus-out-of-reach.md)
- [A yes from `ok-to-stop --for-good` went stale](a-yes-to-a-wipe-went-stale.md)
- [A zip broke off on a slow link](a-zip-broke-off-on-a-slow-link.md)
- [A zip can break off for want of room](a-zip-can-break-off-for-want-of-room.md)
- [A zip could not be read as a stream](a-zip-could-not-be-read-as-a-stream.md)
- [One zip of deep folders took 1.8 GB](a-zip-of-deep-folders-took-gigabytes.md)
- [Advice that destroyed data, or a course's name](advice-that-destroyed-data.md)
- ["All is well" just after every keeper had rebooted](all-is-well-after-every-reboot.md)
- ["All is well" with dead disks, full disks, or no room for a put](all-is-well-with-failing-disks.md)
- [An added lab stopped all puts](an-added-lab-stops-all-puts.md)
- [An answer just after a write-off was forgotten](an-answer-just-after-a-write-off-was-forgotten.md)
- [An assistant was refused on the word of an edition in doubt](an-assistant-was-refused-in-doubt.md)
- [An assistant's earlier edition did not open in doubt](an-assistants-earlier-edition-did-not-open-in-doubt.md)
- [An assistant's edition changed its title](an-assistants-edition-changed-its-title.md)
- [An assistant's edition had an older description](an-assistants-edition-had-an-older-description.md)
- [An assistant's new edition got 404 from a node that was in doubt](an-assistants-new-edition-got-404-in-doubt.md)
- [An assistant's edition rested on a grant that was refused](an-edition-rested-on-a-refused-grant.md)
- [An edition that was down hid a swap](an-edition-that-was-down-hid-a-swap.md)
- [An empty file of a followed course did not open offline](an-empty-file-did-not-open-offline.md)
- [An empty lab never found that its link drops large packets](an-empty-lab-never-sounded-its-link.md)
- [An exam could not be opened](an-exam-could-not-be-opened.md)
- [An exam opened to namesakes on another campus](an-exam-opened-to-namesakes.md)
- [An exam opened early when its envelope was gone or out of reach](an-exam-opened-when-its-envelope-was-gone.md)
- [An ignore file above the published folder was passed over](an-ignore-file-above-was-passed-over.md)
- [An ignore line matched less than in Git, so solutions were published](an-ignore-line-matched-less-than-in-git.md)
- [Another login answered at the API's port](an-impostor-at-the-apis-port.md)
- [An offline follower continues a newer edition's file with its own](an-offline-follower-continues-a-newer-edition.md)
- [An old edition's file stayed in the place of one that was taken down](an-old-file-stood-in-for-one-taken-down.md)
- [An old list of members passed for the original](an-old-list-of-members-passed-for-the-original.md)
- [An old write-off let a stale keeper fork the history](an-old-write-off-met-a-stale-list.md)
- [An old write-off undid a withdrawal](an-old-write-off-undid-a-withdrawal.md)
- [An older fetch undid a newer one](an-older-fetch-undid-a-newer-one.md)
- [A follower on a slow link refused to resume a download](an-online-follower-refused-a-resume.md)
- [An open page denied a file of the next edition](an-open-page-denied-a-new-file.md)
- [A player that stayed open replayed a replaced lecture](an-open-player-replayed-the-old-lecture.md)
- [An opening waited for every file of the exam](an-opening-waited-for-every-file.md)
- [An order that was handed to a revoked node went nowhere, with exit code 0](an-order-given-to-a-shunned-node.md)
- [An overloaded node kept a wrong successor](an-overloaded-node-kept-a-wrong-successor.md)
- [An S3 listing changed a name](an-s3-listing-changed-a-name.md)
- [A part that was unfollowed stayed on the disk](an-unfollowed-part-stayed.md)
- [One unreadable file blocked a course's name for good](an-unreadable-file-blocked-a-name.md)
- [A blob passed for lost while a laptop that was off had it](an-unrecorded-copy-on-a-laptop-passed-for-lost.md)
- [A store that could not be written had no warning until a put came](an-unwritable-store-had-no-warning.md)
- [On Linux an upgrade counted as a reboot](an-upgrade-counted-as-a-reboot.md)
- [Another login's unread listings stopped the owner's Git LFS](another-login-held-all-listings.md)
- [Another login's slow downloads stopped the owner's gets](another-login-held-every-body.md)
- [Another login could own `localhost`, or shut the node's user out](another-login-took-localhost.md)
- [Puts, and emptied leaders, hid lost blobs](audits-that-hid-losses.md)
- [`aws s3 sync` ends well with two editions](aws-sync-ends-well-with-two-editions.md)
- [B1: two rings for more than 40 rounds](b1-two-rings.md)
- [B2, in part: two leaders replaced each other's lists for ever](b2-a-lasting-cut.md)
- [B2, in part: what a change of keepers costs](b2-cheaper-changes.md)
- [B2, in part: lists of laptops changed without room to](b2-laptops-change-lists-too-often.md)
- [B2, in part: changes of keepers that could wait, and searches that found nothing](b2-work-that-can-wait.md)
- [B3, in part: gets missed their time as most labs closed (open)](b3-gets-as-most-labs-close.md)
- [B3, in part: an overloaded node answered after its ten seconds](b3-late-answers-in-an-overload.md)
- [B4: a put leaves five copies or more (open)](b4-five-copies.md)
- [B5: a node without UDP never worked](b5-no-udp.md)
- [Bad Wi-Fi shut a followed course](bad-wifi-shut-a-followed-course.md)
- [Brought records died with the one keeper that took them (mended)](brought-records-died-with-their-taker.md)
- [Bugs, and what found them](bugs.md)
- [The hosts of `busy-hosts` shrank with the calm](busy-hosts-shrank-with-the-calm.md)
- [Call-ups were slow, and piled up (open in part)](call-ups-were-slow-and-piled-up.md)
- [Captions ended at a less-than sign](captions-ended-at-a-less-than-sign.md)
- [`check` passed a course whose record was lost](check-passed-a-course-whose-record-was-lost.md)
- [Ciphertexts passed for absent paths](ciphertexts-passed-for-absent-paths.md)
- [Class lists were misread, or published](class-lists-were-misread-or-published.md)
- [Clones that stood in never handed their votes back](clones-that-stood-in-kept-their-votes.md)
- [Dead labs counted as closed, and closed ones as down](closed-or-down.md)
- [Labs that were closing took their leaders' room](closing-labs-crowded-their-leaders.md)
- [Closing labs hand their votes to laptops, which then go home (open)](closing-labs-hand-their-votes-to-laptops.md)
- [Among ninety labs, none handed over to the three that stay on](closing-labs-never-handed-over.md)
- [A leader compared the counts of two spans](counts-of-two-spans.md)
- [Credentials ran out unseen, and the advice for one lost its courses](credentials-that-ran-out.md)
- [Two machines that called each other at once never met](crossing-calls.md)
- [D1, D2: documents that were not true](d1-d2-documents.md)
- [Dead disks counted as copies](dead-disks-counted-as-copies.md)
- [Nodes that were deaf behind thousands of takedowns](deaf-behind-takedowns.md)
- [`dev --dir` killed two machines before its network had recovered](dev-killed-too-soon.md)
- [`doctor` called keepers spread before their lists were](doctor-called-unspread-keepers-spread.md)
- [A path with `./` was "not found", and `fetch -o -` made a file](dots-and-a-dash.md)
- [A drain never ended on a guest, or with a journal that fails](drain-of-a-guest.md)
- [`drain` did not end on a volume that had turned read-only](drain-of-a-read-only-volume.md)
- [A machine was drained while its store was not mounted](drain-of-an-unmounted-store.md)
- [A drain never ended on a node that may not store](drain-without-the-right-to-store.md)
- [Drained labs were missed, and labs that died in a drain were not](drained-labs-were-missed.md)
- [A holder counted the copies of emptied disks for minutes](emptied-partners-wait-in-line.md)
- [When every keeper rested, a new reader got nothing](every-keeper-rests.md)
- [False hints used up the room for a true one](false-hints-used-up-the-room.md)
- [Faults on Windows and macOS (partly open, and no fix has been run there)](faults-on-windows-and-macos.md)
- [`fetch` could not follow an edition that changed what a name is](fetch-cannot-follow-an-edition.md)
- [`fetch` left the part of a file that the next edition dropped](fetch-left-the-part-of-a-dropped-file.md)
- [`fetch` could lose a save made as it renamed](fetch-lost-a-save-as-it-renamed.md)
- [`fetch` wrote through a link, and left a path with another file's bytes](fetch-through-a-link.md)
- [Calm puts left five copies where few labs stay on](few-labs-that-stay-on-make-five-copies.md)
- [Without birth times every restart was a reboot, and a chmod locked a node out](file-systems-without-births.md)
- [A file that was being put back into the store was deleted](files-put-back.md)
- [Files that root had copied in were called lost](files-that-root-copied-in-were-called-lost.md)
- [Five wrong answers to clients](five-wrong-answers-to-clients.md)
- [Two data folders that no longer started](folders-that-did-not-start.md)
- [`follow` hid that its edition was unconfirmed](follow-hid-its-doubt.md)
- [`follow` said "whole" of what did not open offline](follow-said-whole-of-what-did-not-open.md)
- [The founder was asked again too late](founder-asked-too-late.md)
- [The manual promised puts to four spread keepers that lose a campus](four-spread-keepers-and-a-lost-campus.md)
- [In a full fleet, fourth copies kept third ones out](fourth-copies-keep-third-ones-out.md)
- [Freeing deleted the files of live editions](freeing-deleted-live-files.md)
- [A node whose disk is full opens no new edition by name](full-disk-and-names.md)
- [False 404s that came through the upgrade from data format 3](gaps-across-the-upgrade.md)
- [A file was served under a false sum, and two files shared a tag](gateways-took-a-manifests-word.md)
- [`get -o` narrowed a shared file's mode](get-narrowed-a-files-mode.md)
- [Gets are late on a busy core, in a split and as every lab restarts (open)](gets-on-a-busy-core.md)
- [GStreamer could not play a replaced lecture by name](gstreamer-could-not-play-a-replaced-lecture.md)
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
- [Heads spend without a bound (open)](heads-spend-without-a-bound.md)
- [Heartbeats kept two holders' news waiting](heartbeats-kept-news-waiting.md)
- [Heirs handed off, and their leader did not ask](heirs-that-nobody-asked.md)
- [Hints were answered by hints, without end](hints-were-answered-by-hints.md)
- [Holes in a new view were taken for deaths](holes-in-a-new-view.md)
- [Places that brought nothing did not yield](idle-places-did-not-yield.md)
- [Importing one folder at a time named old editions](import-one-folder-at-a-time.md)
- [Four faults of installing](installing.md)
- [`--keep-removed` deleted a file whose name a folder took](keep-removed-deleted-a-file.md)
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
- [Small labs that stay on deleted and refetched the same copies for ever](labs-that-stay-on-deleted-and-refetched.md)
- [`health`, `lost` and `ok-to-stop` missed the wrong labs](labs-were-missed-by-three-half-rules.md)
- [Laptops waited five minutes beside labs that were full](laptops-waited-beside-full-labs.md)
- [Laptops waited for labs that all kept (fixed)](laptops-waited-for-labs-that-all-kept.md)
- [Laptops with only IPv6 break the ring of members with only IPv4 (open)](laptops-with-only-ipv6-break-the-ring.md)
- [Laptops with only IPv6 got 503](laptops-with-only-ipv6-got-503.md)
- [A large upload was refused after 22 seconds](large-uploads-refused-late.md)
- [Larger disks overran the reserve for third copies](larger-disks-overrun-the-reserve.md)
- [Last copies starved beside TCP, and on a link that had just become slow](last-copies-starved-beside-tcp.md)
- [Late 503s on a host that is many times overloaded (open)](late-503s-on-a-tiny-host.md)
- [One get in seven was late behind uplinks that were 60% full](late-gets-behind-busy-uplinks.md)
- [Git LFS behind a TLS proxy was sent to `http://`](lfs-behind-tls.md)
- [A Git LFS object that took over six minutes to arrive could not be pulled](lfs-long-proofs.md)
- [Git LFS offered objects that nobody had pushed](lfs-offers-what-it-lacks.md)
- [`git lfs push` timed out on a slow uplink](lfs-push-on-a-slow-uplink.md)
- [One listing, or many LFS batches, took a node past 300 MB](listings-and-batches-filled-memory.md)
- [Requests that waited for room filled the memory](listings-that-waited-for-room.md)
- [Lists lagged behind reboots, and that cost a vouch](lists-lagged-behind-reboots.md)
- [Logins and doors](logins-and-doors.md)
- [Lost notes stayed lost when their course was published again](lost-notes-stayed-lost.md)
- [`authority lost` called a blob lost whose holder was only off](lost-though-a-holder-was-only-off.md)
- [Machines that kept freezing repaired nothing](machines-that-kept-freezing-repaired-nothing.md)
- [Made-up keepers outlasted their forger (partly open)](made-up-keepers-outlasted-their-forger.md)
- [Many puts at once over a slow uplink were all refused](many-puts-on-a-slow-uplink.md)
- [700,000 small blobs took a node past 300 MB](many-small-blobs.md)
- [`fetch` of many small files never ended on a slow link](many-small-files-on-a-slow-link.md)
- [Spread keepers that all returned were left in a gap](margin-given-up-too-soon.md)
- [Markdown pages waited outside the bound on memory](markdown-pages-waited-outside-the-bound.md)
- [What a laptop remembered outlasted a takedown](memory-outlasted-a-takedown.md)
- [Memory that no budget counted](memory-that-no-budget-counted.md)
- [Settings saved as `config.toml.txt` were passed over](misnamed-settings-were-passed-over.md)
- [In a gap the web page could not name a new course](naming-in-a-gap.md)
- [New labs wait for their turn beside full stores (open)](new-labs-wait-their-turn-beside-full-stores.md)
- [Behind the guide's nginx, broken downloads passed for whole](nginx-hid-broken-downloads.md)
- [Notes were relayed to keepers that had them](notes-were-relayed-to-keepers-that-had-them.md)
- [`ok-to-stop` outran a revocation](ok-to-stop-outran-a-revocation.md)
- [Old members thronged a leader that waited for room](old-members-thronged-a-waiting-leader.md)
- [A copy was deleted on the word of holders that had died since](old-vouches.md)
- [One publisher could fill the stores](one-publisher-fills-the-stores.md)
- [One run as root kept a lab from starting under its own account](one-run-as-root-stopped-a-lab.md)
- [One keeper on a slow line held up everybody's repair](one-slow-keeper.md)
- [B2 to B5, S7 and T4: how they first showed](open-under-load.md)
- [Orders never crossed a slow link](orders-never-crossed-a-slow-link.md)
- [Orders that met a full disk were never saved](orders-that-met-a-full-disk.md)
- [Outages used up the reserve, and surplus copies stopped puts](outages-used-up-the-reserve.md)
- [A woken node served its own copy of a blob that was taken down](own-copy-after-a-takedown.md)
- [The page made a folder of a backslash](page-backslash-became-a-folder.md)
- [The page blamed unreachable machines for a gap](page-blamed-reach-for-a-gap.md)
- [A broken link in notes left no way back](page-broken-link-was-a-dead-end.md)
- [The page said for ever that dev's ring was healing](page-dev-ring-never-healed.md)
- [A followed course did not open once it was withdrawn](page-kept-course-did-not-open.md)
- [The light stayed green over a frozen node](page-light-stayed-green.md)
- [A link to a heading in other notes opened at the top](page-link-lost-its-heading.md)
- [A replaced course stayed unlisted](page-listing-was-ignored.md)
- [The page did not say what was wrong with a key](page-mistyped-key.md)
- [One new file dropped a course's other twenty](page-new-files-dropped-the-rest.md)
- [*Open in a new tab* left the edition that was shown](page-new-tab-left-the-edition.md)
- [Notes that were out of reach never loaded](page-notes-never-tried-again.md)
- [*Open* showed the edition before the one just published](page-open-showed-the-old-edition.md)
- [An offline search missed a followed course](page-search-missed-a-followed-course.md)
- [The suggested short name outlived its files](page-short-name-went-stale.md)
- [A course's two names had separate consents and saved answers](page-two-names-two-consents.md)
- [A path typed after a course's name was dropped](page-typed-path-was-dropped.md)
- [Publishing reset a description that was being typed](page-typed-text-was-reset.md)
- [The page misstated what a withdrawal does](page-withdrawal-misstated.md)
- [A course's zip was named by its key](page-zip-named-by-key.md)
- [A published page could not load its own modules or fonts](pages-and-their-modules.md)
- [Two mistakes about the parts that files share](parts-that-files-share.md)
- [An empty argument, or `..` after a link, named another file](paths-that-named-another-file.md)
- [Behind a proxy, `Host: localhost` needed no token](proxy-clients-need-no-token.md)
- [`git lfs prune` trusted an upload that another node had refused](prune-trusted-another-nodes-refused-upload.md)
- [`publish` missed a change made while it waited for the network](publish-missed-a-change-while-it-waited.md)
- [`publish` sent the copies that `fetch` had kept](publish-sent-the-copies-that-fetch-kept.md)
- [A put was acknowledged with a holder that had long been dead](put-counts-dead-holders.md)
- [Quick power cuts needed a vouch](quick-power-cuts-need-a-vouch.md)
- [A range of no bytes got 206, and some refusals were not JSON](ranges-of-no-bytes.md)
- [rclone went back an edition in a gap](rclone-goes-back-in-a-gap.md)
- [rclone joined two editions of a file](rclone-joins-two-editions.md)
- [`rclone cat` printed nothing behind nginx](rclone-printed-nothing-behind-a-proxy.md)
- [rclone still synced from an edition in doubt](rclone-synced-from-an-edition-in-doubt.md)
- [Three readers kept all of a holder's bodies open](readers-kept-every-body-open.md)
- [Reads by name and LFS batches were refused after 12 seconds](reads-by-name-and-lfs-answered-late.md)
- [Records at the edge of a holder's view were never brought (mended)](records-at-the-edge-of-the-view-were-not-brought.md)
- [Records named only the dead](records-named-only-the-dead.md)
- [A redirect turned a write into a read, which passed for success](redirect-passes-for-a-write.md)
- [What a refused put left was counted as lost](refused-puts-count-as-lost.md)
- [A renewal overwrote a newer credential](renewal-overwrites-a-credential.md)
- [A running node never used the `--join` list of a renewal](renewed-join-list.md)
- [Reordering was taken for loss](reordering-was-taken-for-loss.md)
- [Repair falls behind on hosts that refusals fill (a limit)](repair-on-a-host-that-refusals-fill.md)
- [Revocations locked newcomers out](revocations-locked-newcomers-out.md)
- [Revoking a mistyped id succeeded](revoking-a-mistyped-id-succeeded.md)
- [Revoking keepers in quick succession left a permanent gap](revoking-keepers-in-quick-succession.md)
- [Orders that were written again forgot their lists](rewritten-orders-forgot-their-lists.md)
- [S1: a reader that saved up a cost](s1-banked-cost.md)
- [S2: `publish` followed a link that was swapped in](s2-publish-follows-a-link.md)
- [S3 clients tripped over four conventions](s3-clients-tripped-over-conventions.md)
- [S3: a publisher that stopped the repair of anybody's blob](s3-false-holders.md)
- [S4: false hints blocked a file's sum](s4-false-hints.md)
- [S4: a publisher could block any course's name](s4-second-claim.md)
- [S5: a publisher that filled the key indexes, or kept a holder hashing (open for the indexes)](s5-full-indexes-and-endless-hashing.md)
- [S6: a hidden order, and tickets that outlived an order](s6-hidden-orders-and-old-tickets.md)
- [S7: a keeper has a blob stored that no publisher put (open)](s7-a-blob-that-nobody-put.md)
- [S7: many readers together deafened a keeper](s7-many-readers.md)
- [S7: members learnt keys that nobody gave them](s7-members-learn-keys.md)
- [S7: what one rogue keeper forged outlasted its revocation (partly open)](s7-one-rogue-keeper.md)
- [Save on a page that was left open undid an unlisting](save-on-the-page-undid-an-unlisting.md)
- [A course's script ran without consent, from the browser's cache](scripts-ran-from-the-browsers-cache.md)
- [Settings and text were misread in silence](settings-and-text-misread.md)
- [Sharing with an id of zeros ended the sharing](sharing-with-zeros-unshared.md)
- [On one campus, repeated power cuts stopped all repair](short-runs-repaired-nothing.md)
- [A flood of gets made each get dearer](slow-bodies-under-congestion.md)
- [A slow disk never sent its largest copies](slow-disks-and-large-copies.md)
- [Slow laptops never answer the roll call](slow-laptops-never-answer-the-roll.md)
- [A dozen slow zips shut the public site](slow-zips-shut-the-public-site.md)
- [Small faults of the page, and a file that lost its name (partly open)](small-faults-of-the-page.md)
- [Small gets waited for a slow lab (partly open)](small-gets-waited-for-a-slow-lab.md)
- [A small upload was refused after 19 seconds](small-uploads-refused-late.md)
- [A title stayed blocked after its claim was taken down](squatters-title.md)
- [The stories kept every world until all had ended (fixed)](stories-kept-every-world.md)
- [Fresh storms that are not traced (open)](storms-that-are-not-traced.md)
- [The students of a dead campus got 503 for ten minutes](students-of-a-dead-campus.md)
- [Do surplus copies ever go?](surplus-copies.md)
- [Clients that sync can mix editions](sync-clients-can-mix-editions.md)
- [T1: a trial that measured nothing](t1-prices-and-not-yet-met.md)
- [T2, T3: a judge that was wrong, and too kind](t2-t3-the-judge.md)
- [T4: two stories that held only on their own seeds, and two checks that had lost their edge](t4-stories-bound-to-their-seeds.md)
- [T4: tests that held only on their own seed (mended: they are judged by their rate)](t4-tests-on-other-seeds.md)
- [A takedown went ahead in doubt](takedown-in-doubt.md)
- [The takedown of an empty file stopped every course that had one](takedown-of-an-empty-file.md)
- [Small takedowns that waited for a large one](takedowns-behind-a-large-one.md)
- [Takedowns halved the stores](takedowns-halved-the-stores.md)
- [Takedowns that the gateways missed](takedowns-that-gateways-missed.md)
- [Tests of large bodies starved each other under the race detector](tests-starved-under-the-race-detector.md)
- [Tests that had been loosened](tests-that-had-been-loosened.md)
- [The advice on restores let the only copies go](the-advice-on-restores-lost-blobs.md)
- [The API dropped what it did not understand](the-api-dropped-what-it-did-not-understand.md)
- [Where a witness's proof runs out](the-bounds-of-a-witness.md)
- [The bucket `s3` read another course](the-bucket-s3-read-another-course.md)
- [The cache took the inodes that the store needed](the-cache-took-the-stores-inodes.md)
- [A founder's death left a doubt on some seeds](the-founder-alone-off-a-campus.md)
- [Under loss the ring dropped the living, and kept the dead too long](the-gauge-of-loss.md)
- [The hand-over filled the labs that stay on, and stopped puts for the night](the-hand-over-filled-the-labs-that-stay-on.md)
- [Each evening's hand-over refused a few puts](the-hand-over-refused-puts.md)
- [The storms' judge excused the freeing of wanted blobs](the-judge-excused-the-freeing-of-wanted-blobs.md)
- [The judge gave a clone its original's vote](the-judge-gave-a-clone-its-originals-vote.md)
- [The storms' judge missed a list that an old disk had brought back](the-judge-missed-a-list-from-an-old-disk.md)
- [`ok-to-stop` judged only the last of two campuses](the-last-of-two-campuses.md)
- [A storm demanded puts behind its own last cut](the-last-vouch-behind-the-drills-cut.md)
- [A storm's last vouch demanded 404s that only an order can bring](the-last-vouch-demands-too-much.md)
- [The link to allow scripts lost its TLS](the-link-to-consent-lost-its-tls.md)
- [The meter of upkeep missed bytes](the-meter-missed-bytes.md)
- [The migration opened an exam](the-migration-opened-an-exam.md)
- [The operator's lists and sizes were misread](the-operators-lists-and-sizes-were-misread.md)
- [The other publisher's key came from the last envelope](the-other-publishers-key-came-from-an-envelope.md)
- [The package's unit had three lines of a template](the-packages-unit-was-still-a-template.md)
- [The page let in a name of another case](the-page-let-in-another-case.md)
- [The page missed a line that was added to the ignore file after the choice](the-page-missed-an-edited-ignore-file.md)
- [Version 0.3.0 destroyed the journals of later versions](the-release-destroyed-newer-journals.md)
- [The ring behind busy uplinks](the-ring-behind-busy-uplinks.md)
- [The scrub of a full store took 104 hours](the-scrub-was-slower-than-promised.md)
- [The service missed a revert in place](the-service-missed-a-revert-in-place.md)
- [The service stopped with its disk, and never came back](the-service-stopped-with-its-disk.md)
- [The tools blamed the wrong thing](the-tools-blamed-the-wrong-thing.md)
- [Third copies waited through repeated power cuts](third-copies-waited-through-power-cuts.md)
- [Thirteen holders never agreed on what they share](thirteen-holders-never-agreed.md)
- [Three larger disks took more than the rest could mend](three-larger-disks-took-too-much.md)
- [Three limits of a history are bugs (two are open)](three-limits-of-a-history.md)
- [Time-outs confirmed a forged history](time-outs-confirmed-a-forged-history.md)
- [Trimming undid a yes to wipe](trimming-undid-a-yes-to-wipe.md)
- [Two closing labs stopped all puts](two-closing-labs-stopped-all-puts.md)
- [Two crashes at night stop all puts and 404s](two-crashes-at-night-stop-puts.md)
- [Two days off demoted a lab that has `--always-on`](two-days-off-demoted-a-lab.md)
- [Two keepers without a history confirmed a forged one](two-empty-witnesses.md)
- [Two fetches into one folder left a mix of editions](two-fetches-left-a-mixed-folder.md)
- [Two fetches into one folder destroyed a file of the user's](two-fetches-lose-a-file.md)
- [Two homes asked each other without end](two-homes-asked-each-other.md)
- [Two labs refused each other for ever](two-labs-refuse-each-other-for-ever.md)
- [Two machines with one credential undid each other's edition](two-machines-undid-each-others-edition.md)
- [Two more ways led to a bare mount point](two-more-ways-to-a-bare-mount-point.md)
- [Two orders left something out, and exited 0](two-orders-left-something-out-and-exited-0.md)
- [Two publishers took all of a keeper's places for puts](two-publishers-took-every-place.md)
- [Two mounts within seconds left copies beneath](two-quick-mounts-left-copies-beneath.md)
- [Two refusals that mends brought](two-refusals-that-mends-brought.md)
- [Two labs that were revoked together advised a write-off](two-revoked-labs-advised-a-write-off.md)
- [The two situations in which a 404 can still be false](two-situations.md)
- [Two labs on slow links held up the others (open beyond 3.5 s)](two-slow-labs-held-up-the-others.md)
- [Two storms that failed with no wrong answer](two-storms-traced.md)
- [Two storms ended without their 404s](two-storms-without-404s.md)
- [Two tests failed on a busy machine](two-tests-failed-on-a-busy-machine.md)
- [Two tests of key records that were themselves wrong](two-tests-that-were-wrong-about-records.md)
- [Two ways round a reader's share](two-ways-round-a-readers-share.md)
- [Two writers shared `memory.json.tmp`](two-writers-of-one-temporary-file.md)
- [Unmounted stores passed for lost](unmounted-stores-passed-for-lost.md)
- [Bytes that were out of reach passed for changed, or absent](unread-bytes-passed-for-changed-or-absent.md)
- [Unread S3 listings lay outside the bound on memory](unread-s3-listings-lay-outside-the-bound.md)
- [`unshare` of no name withdrew a course](unshare-of-no-name-withdrew-a-course.md)
- [Upkeep passes its limit as most labs hand over](upkeep-as-most-labs-hand-over.md)
- [Upkeep went whatever the debt (open)](upkeep-went-whatever-the-debt.md)
- [`status` showed vanished copies only in a drain](vanished-copies-showed-only-in-a-drain.md)
- [Views never agreed on an address](views-never-agreed-on-an-address.md)
- [Visitors put firewalled laptops on the ring (open for two campuses, and for one member beyond a border)](visitors-probe-from-within-a-border.md)
- [A restarted laptop could wait over a minute for its votes](votes-after-a-stale-report.md)
- [A restart among laptops cost five minutes of votes](votes-among-laptops.md)
- [W1: a write-off turned a doubt into a false 404](w1-write-off-404.md)
- [W10: a wrong `--api` said "not found"](w10-api-with-a-path.md)
- [W10: a note was taken under a key that was not a note's](w10-note-under-any-key.md)
- [W10: `rclone sync` kept a changed file of the same size](w10-rclone-keeps-a-changed-file.md)
- [W10: a stale edition was called confirmed for two seconds](w10-stale-name.md)
- [W11: one campus's old disks gave false 404s](w11-one-campus-restored.md)
- [W12: a lone witness that is no keeper was missed](w12-a-lone-witness.md)
- [W13: one rogue keeper and a cut give a 404 (a limit)](w13-a-rogue-keeper-and-a-cut.md)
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
- [Waiting students kept an exam shut](waiting-students-kept-an-exam-shut.md)
- [`ok-to-stop --waves` planned on a fleet that was not yet back](waves-planned-too-soon.md)
- [wget joined two editions of a zip](wget-joined-two-editions-of-a-zip.md)
- [What a new deal of the seeds showed (open)](what-a-new-deal-of-seeds-showed.md)
- [What lay beneath a late mount outlived takedowns and unfollows](what-lies-beneath-a-mount-stays.md)
- [Three faults where the fixes for names and for reboots met](where-the-fixes-met.md)
- [Why the founder stopped](why-the-founder-stopped.md)
- [`ok-to-stop --for-good` approved wiping the last sound copy](wipes-approved-on-unread-copies.md)
- [Withdrawals took too much, or too little](withdrawals-took-too-much-or-too-little.md)
- [Withdrawn solutions stayed open in another envelope](withdrawn-solutions-stayed-in-another-envelope.md)
- [Witnesses on a ring of their own came too late](witnesses-on-another-ring.md)
- [A blob whose holders were written off was only "out of reach"](written-off-holders-left-a-blob-out-of-reach.md)
