# What holders say to each other after a start, or a heal

Figures are B/s in the worst minute, simulated on one seed each.

**The problem.** After a restart of all 6,000 labs, the mean lab spent 4,900 on its partners [with under 200 copies](../runs/where-the-time-goes.md). With 267,000 copies each, a start took 9,400 and a heal 18,000 [on real processes](../runs/full-weight-in-turn.md).

**We had guessed that holders must learn to compare by one digest each.** They did already: a heartbeat has one, and nothing follows if it agrees. There were two other causes.

## With small stores it is the handshakes

A lab has about a hundred partners, and half of them lie beyond its view, since fourth copies go off the list. All were asked between the fourth and the eighth second, and each far one took a handshake.

| Option | Verdict |
|---|---|
| Spread all first heartbeats over a minute | The promise is by the minute, so it gains nothing. |
| Leave far partners unjudged until their turn | Repair leaves a blob alone while a holder is unjudged, and `health` counts that copy as down. A far holder also needs all three others, so nearly all would be asked at once. |
| No comparison after a restart that the run note proves | It needs a memory of each partner's runs, and does nothing for a reboot. Not built. |
| **A far partner counts as the log has it, and is asked within two minutes. It is asked at once for a blob that has lost a copy, or has no near holder** | Chosen. |

Among 96 labs, where a third of the partners are far, heartbeats fell from 952 to 705 at the mean lab. When three holders of a blob came back empty or not at all, every blob had three copies after 13 s, and after 14 without the change.

**The price.** If a far partner does not come back from a power cut that this node shared, this node may count its copy for two minutes, where a calm allows 50 s. The holder that placed the copy has that partner in view.

## With full stores it is the search for what is known

24 labs start over 25 s. The first take thousands of extra copies for the last, and note each as something to tell them. When a late one answered, the digests differed, so a comparison began, **and dropped that list.**
It then found the same keys again, at four bytes for every key that the two share, and with no wait for room. Until the last was told the partner counted as restarted, so a later cut's extra copies did not wait either. That is probably the heal of 18,000.

| The worst lab: in all, and on holders | The start | A campus is cut off | It heals |
|---|---|---|---|
| Before, with 10,000 copies a lab, two seeds | 10,498 and 11,469: 8,000 | 4,233 and 5,165: 4,000 | 5,905 and 6,317: 4,100 |
| With 5,000 copies: digests leave out what is still to be told; the doubt about a restart ends with the comparison; an extra copy's check waits while another copy is sure | 9,097: 5,758 | 3,438: 1,495 | 3,465: 1,268 |
| And the comparison keeps the list | **5,097: 1,121** | 3,545: 1,533 | 3,307: 482 |

The first row's stores are twice the others', so only the last step's gain is exact. With 2,000 copies a lab, all the steps together took the start's holders from 2,720 to 1,123. No message changed: a partner that sends all its keys in its digests is still understood.

**Any other sure copy is not enough.** Two stories of [hearsay](../bugs/l8-copies-counted-on-hearsay.md) failed with that rule: a blob's two live copies were both extra ones, and each relied on the other, while its other holders came back on old disks.
The check now waits only while the holder that the copy came from is sure.

**Not built.** A sketch, as for key records, would find unknown differences for 9 bytes each, where splits and sifts take about 2,500 (reckoned).
