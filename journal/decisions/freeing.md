# Freeing: the keepers' side

## The problem

[Tags](tags-on-copies.md) said who wants each copy, and nothing was deleted. [The model](the-model-of-freeing.md) had shown four more rules to be needed.
Deleting had to be safe under any clocks, fit 5 KB/s, and not fight repair. [The rules](../../docs/design/space.md#freeing) are in the manual, and the publisher's side is in [retiring](retiring.md).

## Counting the wait

| Option | Verdict |
|---|---|
| The release's date, refused if a day off | The plan. Three clocks that jump together, as one time server can make them, delete at once. Not built. |
| Each keeper's calendar, from when it heard | The same fault. Not built. |
| **Each keeper's running time, saved in its journal** | Chosen. A crash or a restore can only set it back. No date is checked at all. |

The price is that a lab which is off at night counts less. So the three who agree may be any keepers, and the calendar is kept as a hint: it makes a holder *ask*, and hold back its repair until it has been told no.

The plan also wanted a time for each tag's arrival, which is 2 MB and a longer journal. But that time matters only if the tag is dead when it comes, since otherwise the release is the later.
Only those copies get an entry. A copy that repair makes learns it from the holders' objections.

## Where releases are kept

| Option | Verdict |
|---|---|
| As orders, on all 60,000 machines | Any publisher could fill every laptop. Not built. |
| Only where one ends a tag | The plan. A thief could show its release to the four holders of a course's root, and no sample of keepers would see it. Not built. |
| **The highest of each course, on every keeper** | Chosen. Any few keepers can then say what is about to go. 50,000 take 15 MB (measured). |

A flood is bounded by owner: 1,024 courses, and three new releases a minute after a burst. A keeper spends 300 B/s on catching up, so a new one needs ten hours for 50,000 (reckoned). A holder that would free a copy shows the release to any who lack it.

## Deleting together

If each holder deleted by itself, the others would replace its copy. So one holder asks all, marks the key's record, and tells them. A record with no holders is the mark, which needs no new field.
The marks cost most, since each goes to 24 keepers: about 1,100 bytes for a blob in all (reckoned). They count as upkeep.

A holder that is told to delete trusts the caller that three agreed, but deletes only if its own wait is over too. To have each collect its own three would have doubled the calls.
I had meant to have keepers refuse repairs of dead copies. But a refusal makes the sender try the next keeper, and a tag that is dead on arrival needs its repairs. The sender holds back instead.

The publisher's stamps are safe with no wait at all. The wait and the consent guard only against the operator's slips and a thief.

## What the tests found

| Found by | What happened | The change |
|---|---|---|
| A storm | A holder with an old mark had the others delete beside a record that named them, so the blob seemed lost. | Each deletes only beside its own mark. |
| A storm | In a fleet in doubt a dead blob was neither freed nor repaired. | It is spared only while it can be freed. |
| A storm | A drain waited for copies that could not be freed. | A drain moves them. |
| A story | Two labs that had been off compared releases with each other, and brought freed blobs back. | It takes three keepers to catch up. |
| A story | `health` called blobs lost at a keeper that had missed their marks. | It asks the last holders first. |
| The same | A keeper could hand a record to itself to relay, and then dropped it. That bug was older. | It hands it to the next. |
| Real processes | **A full fleet could retire nothing,** since it refused the notes. | Notes may take half of the reserve. |
| The same | An emptied fleet stayed full, since its reserve counted freed records as blobs to come. | They are left out. |
| Full weight | Nobody could ask what waits, if that was more retirements than the reply had bytes. | The count is read as a number. |
| An independent test | **A file of a standing edition was freed** after three holders were restored from before a retirement, and the fourth was emptied. | [`restored.go`](../../internal/storage/freeing/restored.go). To make all of a restored lab's copies permanent would have cost a thousandth of the catalogue each time. |
| The same | **So was a reverted edition,** after all four holders were restored from within the wait. | A holder that has rebooted also objects for an hour after its start. |
| The same | A record that named the holders of a later put was marked without their being asked. | They are asked, if the record has reached the caller. |

**Not mended.** If those new holders are off as well, the old ones still mark the record, and gets say *freed* until a new one is back. [A patch](freeing-asks-a-recorder.patch) asks a keeper for its record, and waits for the labs that it names.
It passed the story and failed on real processes, probably because repair replaces that record first. To ask for every blob halved the pace (simulated).

**Nor this.** An undo that is given on one campus, while that is cut off, does not stop the others. I tried waiting while a campus is dark. One campus alone does not count as dark, and a silent lab is given up after an hour anyway.

## The model

It gained three rules, each of which loses the blob when it is dropped: a keeper that is cut off agrees to nothing, a calendar stops no repair for good, and nor does a mark.
The world with cuts has 58,712 states. **It has neither the rule on restored disks,** which is for more faults than it allows, **nor the late tags,** which its releases do not need.

## What was run

The figures follow.
