# The journal: decisions

`tools/index-journal` writes this list.

- [A bounded wait for room](a-bounded-wait-for-room.md)
- [No node takes a whole campus's calls](a-campus-that-starts.md)
- [A disk is a resource](a-disk-is-a-resource.md)
- [A first start with no terminal](a-first-start.md)
- [A get's path through memory and threads](a-gets-path-through-memory.md)
- [What a get of 2 MiB costs](a-gets-processor-time.md)
- [A hard account for upkeep](a-hard-account.md)
- [A large fetch bypasses the page cache](a-large-fetch-bypasses-the-page-cache.md)
- [A cold start lists the store afterwards](a-quick-cold-start.md)
- [A student at home reads from the holders, and a start takes fewer round trips](a-student-at-home.md)
- [A yes to a wipe lasts because at most two of the machines take copies](a-yes-that-lasts.md)
- [Gets on a crowded access point](access-points.md)
- [Aiming, flooding and false reports](aiming.md)
- [What multiplied the work after a failure or a flood](amplifiers.md)
- [An allowed course runs at a name under localhost](an-origin-for-each-course.md)
- [Puts after half the fleet vanishes](annex.md)
- [Away is not lost](away-is-not-lost.md)
- [A block of keepers shares one list](blocks-of-keepers.md)
- [Changing configurations under the ceiling: built, measured, removed](blocks.md)
- [Bursts of gossip](bursts.md)
- [A late home is not a dead one, and a stuck search shuts the door](busy-is-not-dead.md)
- [Does 400 TB fit, and survive?](capacity.md)
- [A catalogue made of blobs and notes](catalogue.md)
- [A refusal is cheap](cheap-refusals.md)
- [A large course is checked as fast, file for file, as a small one](checking-a-large-course.md)
- [What a first read wastes in a calm](checks-and-rests.md)
- [Classes of traffic: one rule for links and processors](classes-of-traffic.md)
- [One credential on many machines](clones.md)
- [A course's scripts wait for the reader's consent](consent-to-scripts.md)
- [Holders that were misjudged, and repair in batches](copies.md)
- [What a get and a put cost](cost.md)
- [Courses out of blobs](courses.md)
- [Each attack, its defence and its test](defences.md)
- [`driftwood dev`, and the web page](dev-and-page.md)
- [The disk: copies, bodies in transit, and the journal](disk.md)
- [Door keys, and a new key for an old id](door-keys.md)
- [Downloads by name that join no two editions](downloads-by-name.md)
- [Names that tell the truth](editions.md)
- [When a node has heard enough witnesses](enough-witnesses.md)
- [Fetch keeps receipts, outside the copy](fetch-keeps-receipts.md)
- [A leader fetches the history that it lacks](fetching-a-history.md)
- [Who shakes hands, and what makes it cheaper](few-handshakes.md)
- [A signed order is final, and one order names a list](final-orders-and-lists.md)
- [Only the start of a change waits for the budget](finishing.md)
- [A new node's first get and put](first-calls.md)
- [The first nodes of a boom](first-nodes-of-a-boom.md)
- [Silent labs keep their seats, up to five](five-seats.md)
- [Tests that failed by luck](flakes.md)
- [Following a course](following-a-course.md)
- [A follow gives way to whoever waits, and may keep part of a course](follows-yield.md)
- [What a forged ledger may do](forged-ledgers.md)
- [Dropping the names of arcs that a keeper has left](forgetting.md)
- [Founding once, and naming the gone](founding.md)
- [Fourth copies while labs are dying](fourth-copies-while-labs-die.md)
- [Freeing by proof](freeing-by-proof.md)
- [Freeing: the keepers' side](freeing.md)
- [The front door: who may call the API](front-door.md)
- [Keeping four copies when the holders are full](full-stores.md)
- [A get turns to an ordered list of sources](get-sources.md)
- [Gets are refused last](gets-are-refused-last.md)
- [Gets beside repair on a shared uplink](gets-beside-repair.md)
- [The ring by gossip alone](gossip-alone.md)
- [Who is on the ring: dial-back, and no incarnation numbers](guests.md)
- [While a fleet grows, heads change lists a block at a time](heads-of-blocks.md)
- [Health: ask down a tree, and audit by sums](health.md)
- [An heir counts only once it is vouched for](heirs-need-a-vouch.md)
- [A reader that ignores loss](hogs.md)
- [What holders say to each other after a start, or a heal](holders-after-a-start.md)
- [A blob crosses into a campus once, through its home](homes.md)
- [A disk that hangs](hung-disks.md)
- [Knowing the keepers, when they are 2% of the nodes or all of them](keeper-view.md)
- [In a large boot, keepers come in waves](keepers-come-in-waves.md)
- [An independent check: the lab](lab.md)
- [Labs that close at night](labs-that-close.md)
- [Half a million blobs, on real processes](large-catalogue.md)
- [A large file is hashed as it arrives, and crosses the network once](large-downloads.md)
- [Who sends what in a split and a restart](less-said-in-a-failure.md)
- [Less to say](less-to-say.md)
- [What storage's upkeep could still leave unsaid](less-upkeep-in-storage.md)
- [Promises and tests get their old limits back](limits-put-back.md)
- [Keeping a history small](lines.md)
- [Authenticating every datagram inside 5 KB/s](link.md)
- [A listing names only paths whose bytes never change](listings.md)
- [Lists under a hard account](lists-under-a-hard-account.md)
- [Logins](logins.md)
- [The slowest 1% of lookups](lookup-tail.md)
- [Fourth copies make way for third ones, on request](making-way.md)
- [Unchanged files are checked in batches, and fetched ones are synced in groups](many-small-files.md)
- [A margin for spread configurations](margin.md)
- [What gossip spends in trouble, and on what](meetings.md)
- [Moving a full index](moving-a-full-index.md)
- [The shell around the pure layers](node-shell.md)
- [When a node may say "not found"](not-found.md)
- [ok-to-stop: the machines that are to stop judge for themselves](ok-to-stop.md)
- [Quiet upkeep, under one account](one-account-for-upkeep.md)
- [One bounded cache, on golang-lru](one-bounded-cache.md)
- [The protocols are assembled once](one-core.md)
- [Old data formats in one place](one-migration.md)
- [One table of peers](one-table-of-peers.md)
- [One way to the disk](one-way-to-the-disk.md)
- [One window for all of a node's transfers](one-window.md)
- [Expelling a member and taking a blob down, with no server](orders.md)
- [A simulator that can show overload](overload-simulator.md)
- [Overload that outlasts its cause](overload.md)
- [The page has the node read the lecturer's folder](page-reads-the-disk.md)
- [A page resolves its name once, and its folder is read ahead](pages.md)
- [Where bodies live](placement.md)
- [Proving each block by the key alone, and passing it on](proving-each-block.md)
- [The public port is a server of its own](public-port.md)
- [What publish leaves out](publish-leaves-out.md)
- [Publish reads everything twice](publish-reads-twice.md)
- [An independent check of the quorum rule](quorum-check.md)
- [What one reader can do to others](readers.md)
- [Where only HTTPS passes, a node reads blobs and notes from the public site](reading-through-the-site.md)
- [Memory, records and verdicts at a lab's real weight](real-weight.md)
- [A leader proves that it has a holder's records, and does not search for them](receipts.md)
- [Reconfiguration as a state machine](reconfig-as-a-state-machine.md)
- [Keeping a member from becoming another's address](relays.md)
- [Homes remember the keepers, and a lost question is repeated at once](remembered-keepers.md)
- [Repair outwaits an overload](repair-outwaits-an-overload.md)
- [Making reports cheap, and having large fleets wait](reports.md)
- [One way to ask, and one ceiling for upkeep](request-layer.md)
- [A restarted node has no vote](restarts.md)
- [Restricted courses and sealed exams](restricted-courses.md)
- [Retiring](retiring.md)
- [Revocations by the thousand](revocations-by-the-thousand.md)
- [One rogue keeper](rogues.md)
- [Every member has its campus's whole roster](roster.md)
- [Rounds of two seconds](round-length.md)
- [An S3 listing seeks each key in the tree](s3-listings.md)
- [An invitation is honoured only while its folder is sealed](sealed-invitations.md)
- [Storage, second design: who repairs, and how a get finds what has moved](second-design.md)
- [Keeping keys off the wire](secret-keys.md)
- [A seek has the link to itself, and playing still reads ahead](seeks-and-read-ahead.md)
- [Where a seek's time goes on a slow link](seeks-on-slow-links.md)
- [Doubts that no lost disk explains](service.md)
- [A lab's sessions outlive its process](sessions-outlive-a-restart.md)
- [Loss without a queue: shallow buffers, and homes that begin together](shallow-buffers-and-bells.md)
- [Reading it as a newcomer](shape.md)
- [Keeping a campus's shared uplink full](shared-uplinks.md)
- [Which calls an overloaded node turns away](shedding.md)
- [Simulating 600,000 real nodes](simulator.md)
- [Small puts, small files and wake-ups, a second time](small-files-on-a-used-disk.md)
- [A small get, from 3,000 a second to 20,000](small-gets.md)
- [Small puts](small-puts.md)
- [Storms: simulating the whole node](storm.md)
- [Storms for the second design](storms-second.md)
- [The storms judge by the contract](storms-third.md)
- [A card has stubs of its keys](stubs-on-the-cards.md)
- [The switches that are off by default](switches.md)
- [Tags on copies](tags-on-copies.md)
- [The job and the target](target.md)
- [A course's terms are in its record](terms-in-the-record.md)
- [Tests that depend on their seed are judged by a rate](tests-on-many-seeds.md)
- [To replace a lost quorum, everybody takes the gap first](the-gap-comes-first.md)
- [The storms' judge under the rule for reboots](the-judge-of-reboots.md)
- [A manual for a stranger, which a test follows](the-manual.md)
- [The model of freeing, and what it changed](the-model-of-freeing.md)
- [The pace of a patch night](the-pace-of-a-patch-night.md)
- [A course's record says who reads it](the-record-says-who-reads.md)
- [A restarted process goes on as the same run](the-run-note.md)
- [The tail of a get, once campuses had homes](the-tail-of-a-get.md)
- [Bodies by TCP where UDP is throttled or narrow](throttled-udp.md)
- [Titles and edition numbers without clocks](titles-and-numbers-without-clocks.md)
- [Moving a body in the wire's own time](transport.md)
- [Trials with full stores and large campuses](trials-with-full-stores.md)
- [What a failing get asked for, and what bounds it now](trouble-adds-no-work.md)
- [Turns at a full uplink](turns-at-the-uplink.md)
- [A put asks its lab for a turn](turns.md)
- [Digests that a member cannot match](twins.md)
- [A rolling upgrade](upgrade.md)
- [The busiest node's maintenance](upkeep.md)
- [Busy uplinks, the second time](uplinks-at-the-peak.md)
- [Usage and quotas](usage-and-quotas.md)
- [A range is fetched forwards, and proven by its manifest](verified-ranges.md)
- [Votes before the ceiling on upkeep](votes-before-the-ceiling.md)
- [One wake-up for each event](wake-ups.md)
- [People get views, and programs get bytes](what-a-browser-is-shown.md)
- [When lists change, under the one account](when-lists-change.md)
- [systemd holds the API's port, and commands trust no other login's](who-holds-the-apis-port.md)
- [What a name no longer leads to: withdrawn editions and displaced courses](withdrawn-and-displaced.md)
- [Witnesses for notes](witnesses.md)
