# Usage and quotas

## The problem

[One publisher could stop all puts](../bugs/one-publisher-fills-the-stores.md), and nothing said whose the bytes were. [Tags](tags-on-copies.md) give each copy its payers.

## The quota

| Option | Verdict |
|---|---|
| One keeper holds each publisher's total | A call more for each put, and a machine whose death stops that publisher. Not built. |
| The publisher's own node counts | It binds nobody who minds. Not built. |
| **The same share of every store** | Chosen. Keys are hashes, so a publisher's blobs fall evenly, and no keeper asks another. |

- **A store refuses once the share is reached, and not when a blob would pass it.** A quota of 1 GB is 1.3 MB of each of 3,000 stores, which would take no part of a lecture. Puts that are on their way count, or one publisher could begin 48 at once.
- **Notes are counted apart.** The plan gave them a tenth beyond the quota, but fourth copies alone can pass that by a third. A lecturer at her quota could then not have withdrawn a course.
- **The refusal is `NoRoom` with one more byte.** v0.3.1 reads an unknown receipt as a keeper's doubt, and would insist.
- **A put gets 403 only if the quota is the cause:** enough keepers refused for that, and the silent ones could not make up for them, or are few beside them. Otherwise it gets 503.
- **Orders are numbered,** above all that the authority and the node know of, so neither a clock nor a restored folder undoes one. The authority gives them again to a network that has lost them.

**Wrong guess.** I expected a refused publication to leave nothing. One lab that had yet to hear of the order took a 3 MB lecture, and repair made four copies of it, at the publisher's expense (seen on real processes).
Single copies that are left on purpose can so take four times a quota (reckoned). That ends once refused uploads can be freed.

## Usage

A total for each course in each keeper would take some 8 MB (reckoned). So a keeper holds only each payer's total, and goes through its copies when it is asked, in steps and on the asker's allowance for scans.

To divide by four copies would be a quarter short just after a put. So each holder counts its part of a blob, by the holders that it hears. The figures are exact up to 100 keepers, and a sample beyond.
A keeper with over 800 rows stops there and says how far it got. Its copies are in the order of their hashes, so that is a fair sample too, and needs no pages.

A sample misses small courses, and `authority courses` must name them all. So a course's records are tagged with it, and where the figures are not exact the command asks every keeper for those.
Courses that v0.3.1 published have no such record until their next change. To find them would take reading the notes themselves.

`usage` shows a lecturer her own courses, and `--all` shows only totals. Other members' titles may be unlisted, so keepers give them only on the authority's warrant.

**Not shown.** Nothing was run with over 100 keepers, so the sample's error is reckoned: 4% for a course of 10 GB among 3,000. A lecturer's page then costs some 200 lookups and 100 calls each time that she opens it.
