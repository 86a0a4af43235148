# S3: a publisher that stopped the repair of anybody's blob

**How it showed.** A blob stayed at two copies for as long as a publisher kept naming false holders of it, in records or in requests to store. Or the publisher asked every
other keeper to store it, and sent them zeros slowly. Found by an independent review of 7103b56.

**Cause.** A holder counted every node that was named until that node denied it, and the name could be given again at once.
And all who asked a keeper for one key shared one transfer, from whoever had asked first.

**Fix.** Word that can be repeated only has the named node asked, and its copy counts when it says so itself. Others' word is still taken once, with a new copy or a new record, or every put
would set off a repair. Each sender has its own transfer. A repair waits up to 30 s for another holder's repair of the same blob, and never for a put.

**Tests.** `senders_test.go` in `internal/storage`, and `false_holders_test.go` in `internal/attack`. All fail without the fix.

**Cost.** Two publishers that put one blob at the same moment both send it. So do two holders whose repair of it takes over 30 s. A silent holder that is named to a node that had the blob
already is not counted, which can make a surplus copy. None of this was measured. No format changes.

**A remainder.** While a put was under way, its holders believed the record of any publisher, which could so end another's put and name false holders.
Found by an independent check of this fix. Now only the publisher whose put made the copy is believed (`TestOnePublisherCannotNameTheHoldersOfAnothersPut`, which fails without that).
That one can still mislead the holders of its own new copies, until their heartbeats disagree. It could as well not have made those copies, and the older holders take nobody's word from it.
