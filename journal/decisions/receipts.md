# A leader proves that it has a holder's records, and does not search for them

Figures are B/s in the worst minute, simulated on one seed unless they say otherwise.

**The problem.** After a vouch, whoever has records of a span that it does not keep brings them to the span's leader. A holder of fourth copies has a few dozen among the leader's thousands, and the leader nearly always has them all.
It found that out by a pull, in which it lists *its own* keys. So the cost grew with the leader's index: 24,600 with [full stores](trials-with-full-stores.md), and over 1 MB a keeper at the real density (reckoned).

| Option | Verdict |
|---|---|
| The leader logs the digest of what it has pulled, and the holder spells out later keys, as a review proposed | The holder must then remember on disk which of its keys are later. Each new leader pays for a whole pull. |
| The leader trusts its records' lists of holders | A record names the first three, and is not replaced for a fourth. Only the trials' stocking names all four. |
| Prints alone: five bytes for each of the holder's keys, confirmed by a digest | Enough for the trials. A full lab has 30,000 such keys, which is 5,000 B/s for a minute (reckoned). |
| A receipt for each partition | Among 100 labs a holder has two keys in each, so a digest is longer than they are. |
| **Lots of up to 256 keys. A lot is proved by the leader's receipt, or else by prints, which earn one** | Chosen. The holder keeps nothing on disk. One new key costs one lot's prints, 1.3 KB. A full lab sends about 4 KB (reckoned). |

**Why a receipt cannot lie.** The leader computes the digest from its own keys, so it takes nobody's word. The receipt follows those records in the one log, so a restored or cloned disk that lacks one of them lacks the receipt.
Forgetting a partition voids it, and so does a damaged log. Where prints do not add up the leader pulls as before, so the short way never delivers anything and never has to.

Holders renew their receipts every ten minutes, as routine work, and only where their keys or the leader have changed. An offer of under a hundred keys always has its prints, and gets no receipt. **So the trials, with 400 copies a lab, use prints and no receipts.**
Lots travel where a report has a list of ids, which 51aabf68 reads and ignores. It then pulls.

## What each part gains

`trial shocks --nodes 600 --copies 400 --campuses 5`, the reboot of every lab with its vouch, before a block of keepers had one list:

| | The worst lab | The median lab | The mean lab's pulls | … and its offers |
|---|---|---|---|---|
| Before | 12,826 | 7,872 | 720 | 940 |
| Prints | 11,530 | 7,334 | 6 | 1,200 |
| And a span that has been taken is not brought again under a plain vouch. **Taken back:** [it gave false 404s](../bugs/brought-records-died-with-their-taker.md) | 9,584 | 7,172 | 5 | 840 |

**We had guessed that the pulls were nearly all of it.** At this size the calls were as much: after a split a lab has records of some fifty leaders, and went round them twice a minute.

Receipts show only at a higher density. In `TestAVouchCostsAHolderWithReceiptsNextToNothing` a holder of 2,000 such records spends 2,240 bytes in the vouch's worst minute. With no renewal of receipts it spends 12,500.
`TestRestoredKeepersAreBroughtWhatTheyOnceHadReceiptsFor` and `TestADiskThatHasAReceiptHasItsRecords` play the restores.

Since then [any keeper of a block](less-upkeep-in-storage.md) takes the leader's part in this.

**Not run:** the real density, and real processes of both versions together.
