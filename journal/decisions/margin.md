# A margin for spread configurations

## The problem

The quorum rule was sound, and wrong at two edges. A campus that was cut off took puts, and a rollback of its disks could then turn them into 404s.
And every restart counted as a possible rollback of a whole campus, so a power cut and one dead machine stopped 404s, or even puts, until an operator
signed a write-off. Real processes showed the second: three campuses of eight, one power cut, one dead power supply, and absent keys got 503 for good.

Three wishes cannot all hold: puts inside a cut-off campus, 404s without an operator after its power cut, and no false 404 after its rollback.
To the rest of the network the last two look the same. We gave up the first, wherever there are campuses enough to spare one.

## The options

These are from a prototype, simulated: the percent of puts taken, and of absent keys denied, with no operator.

| | Before | A margin of 1 | **A margin of up to 3** |
|---|---|---|---|
| 8 campuses: the largest is reimaged | 100 / 94 | 100 / 100 | 100 / 100 |
| 8 campuses: all reboot, and one machine dies | 100 / 89 | 100 / 96 | 100 / 100 |
| 3 campuses: all reboot, and one dies | 100 / 0 | 100 / 0 | 100 / 100 |
| 3 campuses: one is off, and two others die | 100 / 0 | 100 / 0 | 100 / 100 |
| 3 campuses: inside one that is cut off | 100 / 0 | 0 / 0 | 0 / 0 |
| 1 campus, or 16 and 4: a reboot, and one dies | 0 / 0 | 0 / 0 | 0 / 0 |

For the last row it also tried to let all but two members open a configuration. One clone then caused a false 404 among five keepers, so that row waits for
the write-off, and each refusal gives the command.

**A wrong guess.** We took it that a margin of 3 always bears a campus and two dead machines. On campuses of 16, 3, 3 and 2 the margin is 3, but those losses leave six members, and the
quorum was seven. There the quorum is now smaller by one or two. A test tries all 5,674 layouts that have that margin.

**What it costs.** Among three campuses, if one is reimaged *and* the other two restart, puts now wait for a write-off, where only 404s did. The emptied campus and
one of the others may have moved on, and that one been rolled back. With four campuses the two that are left are a quorum.

## Heirs vote

An heir could open and retire configurations, but not record a key or answer a read, so every restart needed a new configuration before puts came back.
Nothing needed that difference: a key and a proposal are the same kind of write, and a read counts as a retirement does. Now one test serves all four.
An heir has no vote until it has greeted its witnesses.

## The upgrade

A read may count on a margin only if every write had it. So each configuration says whether it has one, and those in an old journal do not: they are opened from and retired
by the old rule. Old nodes must not write into new configurations either, and they are not heard. The other choice was to refuse old data folders, as for v0.2.0, which loses every blob to save one bit.

On real processes, 24 lab machines on three campuses were upgraded one at a time, under load through an old laptop and a new one. No answer was wrong, every acknowledged blob was read back,
and puts and 404s worked at once afterwards. While only the votes were kept apart, every get was in time meanwhile, and 63% of puts were taken. The link's version has since changed
too, which cuts the network in two for as long as the upgrade lasts: 71% of gets were then in time, and 55% of puts were taken. So the manual says to upgrade all machines together.

## Witnesses that restart

Stamps were kept in memory, so a power cut that came with a rollback also silenced its witnesses. They are now saved every four seconds, if any has changed.
They have a file of their own. In the journal, each saved stamp would change this node's own, and two idle nodes would write for ever.

## Both names

A key's alias drops 96 of its bits, so a keeper that was asked about the alias could not look for the key. It could have scanned the keys at that position, but a
publisher can put any number there. So a read always names the key, and says which partition to vote on. The price is that the fallback's keepers see the keys of gets that miss.

## One rogue and a 404

An independent review had one keeper make a laptop deny 10 blobs of 10, with nothing cut. It gave the laptop a list of keepers, had two honest keepers on the far side of the ring take a
history of its own making, and named those. Five defences guarded the way to the keepers, and none the decision. Now the decision itself needs three voters who are on the list as they
have verified it, and everybody on their lists asked. A poll no longer limits each voter's leads, since to crowd out the true ones now only causes doubt.

Second opinions on a lookup are then no longer needed for a right answer. We tried to drop them (trial `hostile`, 500 nodes, simulated, seeds 1 and 2):

| Second opinions | Gets in 2 s | Puts taken |
|---|---|---|
| In every quorum read, and for a put that is stuck, as before | 99.87%; 99.96% | 99.59%; 99.92% |
| None | 99.94%; 99.78% | 99.22%; 99.01% |
| Only for a put that is stuck | 99.93%; 99.82% | 99.92%; 99.96% |
| **For that, and for a read that has found no keepers** | 100%; 99.96% | 99.92%; 99.96% |

So they stay, as a remedy. An honest 404 from afar saves four calls and four lookups.
