# W11: one campus's old disks gave false 404s

Found by an independent review of 7103b56.

**How it showed.** Six labs of one campus were restored from images, and the blobs that had been put since got 404. An old image of the founder did the same among spread keepers.

**Cause.** A list was retired once every member or its heir had handed off, even where one campus's heirs were a quorum. Their rollback looks exactly like their power cut.

**Fix.** Such a retirement leaves a gap of a second kind, and so does a founding over ten minutes after `found`. `authority vouch` lifts it.

- The mark is the heirs' incarnations, and a vouch names incarnations. A list's id would not do: the same image retires the same list again, and the old vouch would cover it. Nor would a date.
- The vouch also names the runs that have yet to hand off, so it may come before the write-off of a machine that died in the power cut.
- An independent check found that a vouch just after a power cut missed the machines that were no keepers yet. The roll now also seeks whoever the histories wait for,
  and the command calls it every five seconds until it brings nobody new (`TestARollCallReachesEveryKeeperAndWhomTheyWaitFor`).
- A history keeps the latest 32 marks, so nightly power cuts do not make it grow.
- A run that a witness has shown to be on an old disk is not vouched for.
- Small lists now also wait ten seconds before they give up their margin, or a campus's restart on the heels of another's would leave spread keepers a gap.
- One heir among three keepers leaves no gap, so a write there now takes two of the three. With one, a keeper that went on alone with two newcomers, and was then restored,
  looked to the other two like a plain restart, and they denied its puts. Three promises cannot all hold there: puts with a third of the keepers, no gap from one restart, and no false 404.
  The first gave way. Reads [now reckon with two](s7-one-rogue-keeper.md) as well.

**Cost.** On one or two campuses, absent keys get 503 and names are unconfirmed from a power cut until the vouch. Gets, puts and publishing do not wait for it.
Of exactly three keepers, if two are lost and replaced, puts now wait for the write-off, where only 404s did. So they do if one is lost and another restarts.
A report grows by four bytes for each heir of an unretired list, and a report or ballot in this gap by up to about 165 bytes a history (reckoned).

**Tests.** In `internal/sim/storm`: `TestAVouchCoversTheRestartsBeforeItAndNoneAfter`, `TestAnOldImageOfTheFounderDeniesNothing`, `TestAPowerCutAndAWriteOffLeaveAGapThatAVouchEndsInEitherOrder`,
`TestOneOfThreeKeepersThatWentOnAloneAndIsRestoredDeniesNothing`, and the two that demand no gap. On real nodes: `TestAFounderThatStartsLateBeginsInAGap` and `TestAVouchEndsTheGapOfAPowerCut`.
