# The journal: decisions

`tools/index-journal` writes this list.

- [Aiming, flooding and false reports](aiming.md)
- [What multiplied the work after a failure or a flood](amplifiers.md)
- [Puts after half the fleet vanishes](annex.md)
- [Changing configurations under the ceiling: built, measured, removed](blocks.md)
- [Bursts of gossip](bursts.md)
- [Does 400 TB fit, and survive?](capacity.md)
- [A refusal is cheap](cheap-refusals.md)
- [Classes of traffic: one rule for links and processors](classes-of-traffic.md)
- [One credential on many machines](clones.md)
- [A course's scripts wait for the reader's consent](consent-to-scripts.md)
- [Holders that were misjudged, and repair in batches](copies.md)
- [What a get and a put cost](cost.md)
- [Courses out of blobs](courses.md)
- [Each attack, its defence and its test](defences.md)
- [`driftwood dev`, and the web page](dev-and-page.md)
- [The disk: copies, bodies in transit, and the journal](disk.md)
- [Downloads by name that join no two editions](downloads-by-name.md)
- [Names that tell the truth](editions.md)
- [Fetch keeps receipts, outside the copy](fetch-keeps-receipts.md)
- [A leader fetches the history that it lacks](fetching-a-history.md)
- [A signed order is final, and one order names a list](final-orders-and-lists.md)
- [Only the start of a change waits for the budget](finishing.md)
- [Tests that failed by luck](flakes.md)
- [Following a course](following-a-course.md)
- [What a forged ledger may do](forged-ledgers.md)
- [Dropping the names of arcs that a keeper has left](forgetting.md)
- [Founding once, and naming the gone](founding.md)
- [The front door: who may call the API](front-door.md)
- [Keeping four copies when the holders are full](full-stores.md)
- [A get turns to an ordered list of sources](get-sources.md)
- [The ring by gossip alone](gossip-alone.md)
- [Who is on the ring: dial-back, and no incarnation numbers](guests.md)
- [An heir counts only once it is vouched for](heirs-need-a-vouch.md)
- [A reader that ignores loss](hogs.md)
- [A disk that hangs](hung-disks.md)
- [Knowing the keepers, when they are 2% of the nodes or all of them](keeper-view.md)
- [An independent check: the lab](lab.md)
- [Half a million blobs, on real processes](large-catalogue.md)
- [Keeping a history small](lines.md)
- [Authenticating every datagram inside 5 KB/s](link.md)
- [The slowest 1% of lookups](lookup-tail.md)
- [A margin for spread configurations](margin.md)
- [What gossip spends in trouble, and on what](meetings.md)
- [Moving a full index](moving-a-full-index.md)
- [The shell around the pure layers](node-shell.md)
- [When a node may say "not found"](not-found.md)
- [The protocols are assembled once](one-core.md)
- [Old data formats in one place](one-migration.md)
- [Expelling a member and taking a blob down, with no server](orders.md)
- [A simulator that can show overload](overload-simulator.md)
- [Overload that outlasts its cause](overload.md)
- [Where bodies live](placement.md)
- [The public port is a server of its own](public-port.md)
- [What publish leaves out](publish-leaves-out.md)
- [Publish reads everything twice](publish-reads-twice.md)
- [An independent check of the quorum rule](quorum-check.md)
- [What one reader can do to others](readers.md)
- [Keeping a member from becoming another's address](relays.md)
- [Making reports cheap, and having large fleets wait](reports.md)
- [One way to ask, and one ceiling for upkeep](request-layer.md)
- [A restarted node has no vote](restarts.md)
- [One rogue keeper](rogues.md)
- [Rounds of two seconds](round-length.md)
- [An S3 listing seeks each key in the tree](s3-listings.md)
- [An invitation is honoured only while its folder is sealed](sealed-invitations.md)
- [Storage, second design: who repairs, and how a get finds what has moved](second-design.md)
- [Keeping keys off the wire](secret-keys.md)
- [Doubts that no lost disk explains](service.md)
- [Reading it as a newcomer](shape.md)
- [Which calls an overloaded node turns away](shedding.md)
- [Simulating 600,000 real nodes](simulator.md)
- [Storms: simulating the whole node](storm.md)
- [Storms for the second design](storms-second.md)
- [The storms judge by the contract](storms-third.md)
- [The job and the target](target.md)
- [The storms' judge under the rule for reboots](the-judge-of-reboots.md)
- [A restarted process goes on as the same run](the-run-note.md)
- [Titles and edition numbers without clocks](titles-and-numbers-without-clocks.md)
- [Moving a body in the wire's own time](transport.md)
- [Digests that a member cannot match](twins.md)
- [A rolling upgrade](upgrade.md)
- [The busiest node's maintenance](upkeep.md)
- [systemd holds the API's port, and commands trust no other login's](who-holds-the-apis-port.md)
- [Witnesses for notes](witnesses.md)
