# Freeing: the keepers' side

This rule [lost files](../bugs/freeing-deleted-live-files.md), and is deleted. [Freeing by proof](freeing-by-proof.md) replaces it.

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
| A storm | A round went on after its release was voided, since a younger one had come. The first wait had been over. | It ends. |
| A storm | A drain waited for copies that could not be freed. | A drain moves them. |
| A story | Two labs that had been off compared releases with each other, and brought freed blobs back. | It takes three keepers to catch up. |
| A story | `health` called blobs lost at a keeper that had missed their marks. | It asks the last holders first. |
| The same | A keeper could hand a record to itself to relay, and then dropped it. That bug was older. | It hands it to the next. |
| Real processes | **A full fleet could retire nothing,** since it refused the notes. | Notes may take half of the reserve. |
| The same | An emptied fleet stayed full, since its reserve counted freed records as blobs to come. | They are left out. |
| Full weight | Nobody could ask what waits, if that was more retirements than the reply had bytes. | The count is read as a number. |
| An independent test | **A file of a standing edition was freed** after three holders were restored from before a retirement, and the fourth was emptied. | `restored.go`. To make all of a restored lab's copies permanent would have cost a thousandth of the catalogue each time. |
| The same | **So was a reverted edition,** after all four holders were restored from within the wait. | A holder that has rebooted also objects for an hour after its start. |
| The same | A record that named the holders of a later put was marked without their being asked. | They are asked, if the record has reached the caller. |

**Not mended.** If those new holders are off as well, the old ones still mark the record, and gets say *freed* until a new one is back. [A patch](freeing-asks-a-recorder.patch) asks a keeper for its record, and waits for the labs that it names.
It passed the story and failed on real processes, probably because repair replaces that record first. To ask for every blob halved the pace (simulated).

**Nor a slow write-off.** If all of a blob's holders are restored, and an hour passes before the operator says so, a reverted edition is still freed. Under a shorter wait the operator has only that long.

**Nor this.** An undo that is given on one campus, while that is cut off, does not stop the others. I tried waiting while a campus is dark. One campus alone does not count as dark, and a silent lab is given up after an hour anyway.

## The model

It gained three rules, each of which loses the blob when it is dropped: a keeper that is cut off agrees to nothing, a calendar stops no repair for good, and nor does a mark.
The world with cuts has 58,712 states, and 16,434,316 with a thief and a retirement. The other sweeps were not run again. **It has neither the rule on restored disks,** which is for more faults than it allows, **nor the late tags,** which its releases do not need.

## What was run

**Storms** (simulated). About 2,000 fresh ones published, retired, reverted, stole and undid, on eight builds as the code was mended. Only 240 were on the last, 7f5ee5df. They freed over 130,000 copies, and **none of a blob that was live.**
Six planted bugs are caught, among them a missing tag. Of the retired blobs, some 3% had become permanent, which damaged journals and sets of over eight tags can cause. About one storm in 80 broke some promise:

| Breach | Storms | Cause |
|---|---|---|
| A dead copy went on a voided release, or beside the wrong record | 4 | Mended: see above |
| A holder still lacks a tag 150 s into the calm | 6 | In three, two groups of holders had not met, or a blob had 49. The rest are not traced. **The tests count this as unsafe.** |
| A blob had under three copies in reach for a minute | 4 | Two were dead blobs that were spared, and are mended. One was live, and not spared. One, on the last build, is not traced. |
| Repair gave a copy up, and left three | 1 | On full disks, and not by freeing. Not traced further. Another test has met it too. |
| Dead copies stayed for over five minutes | 3 | Two were in large catalogues. Not traced. |
| A drain, a surplus or 404s were late | 9 | Two drains were from before the mend. The rest are not traced. |

**Half of 12,000 blobs, among 40 labs and 60 laptops under churn** (simulated): 24,000 copies went in 7.5 minutes, the busiest minute had 3,886 B/s, and repair made no copy.

**A full fleet** of six real processes kept 7.5 kB of 73 MB, which were the notes, and then took a course again.

**Full weight,** on real processes and a quiet machine, once, with [this change](../runs/freeing-at-full-weight.diff) to the script. There were 24 labs of 267,000 copies, and half of 20,000 courses were released.

| | Calm | Three minutes of freeing |
|---|---|---|
| The largest lab, MB | 257 | 263 |
| The busiest minute, B/s | 962 | 3,813 |
| Gets, median and slowest 1%, ms | 2.5 and 7.3 | 2.7, and **11.5 to 12.3** |
| Copies that a lab frees in a minute | | About 185 |

**So the slowest gets did slow,** and half of a store would take 12 hours (reckoned). The sweep then ran without a pause, at 2,048 copies a beat. It now takes 512 and rests, which was not measured again.
With 100,000 courses a lab had 274 to 289 MB, and freed nothing, since the wait could not be set: that was the bug in the count of what waits.

**Not run on real processes:** wrong clocks, a true cut, and churn.
