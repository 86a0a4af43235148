# A course's terms are in its record

[The plan](titles-and-numbers-without-clocks.md#how-later-features-fit) had a label for descriptions and one for withdrawn editions. Each would be one more listing, with its own doubt:
an edition could be confirmed while its withdrawal was out of reach, and a followed course would have neither on the train.

So each of the owner's records has all the terms, and any change is a new edition. A lookup costs what it did, and a course with no terms has the record of cf50dd8, byte for byte.
The prices are that numbers rise without new files, that 256 editions can be withdrawn singly, and that the terms fall back with a record that is lost.

- **Withdrawal goes by key, and not by number.** Otherwise the exam's answers would stay listed under the edition that only changed the title.
- **A withdrawn course is 410 only when confirmed.** In doubt it is 503, since it may have been published again.
- **Its key is all ones,** and not the planned zeros, so that an unset key ends no course.

## A second publisher

| Option | Verdict |
|---|---|
| Copy the credential | It works today, but cannot be taken back. |
| Its records under the owner's labels, as planned | They would mix with those of its own course of that title, and a reader would have to read through those. |
| Its records carry the terms too | One that was signed during the owner's withdrawal would undo it. |
| **Labels of its own, and the terms always the owner's** | Chosen. A shared course costs readers one more listing. |

**Ending a grant in one edition gives a wrong `confirmed`.** The owner's record 7 is on its way while the assistant's 8 is acknowledged. Then 7 arrives, readers stop looking, and confirm 7.
So it takes two. `TestNoEditionIsConfirmedOnceTheOtherPublishersHasSupersededIt` plays 60 races with slow and failing calls. With one step it fails just so, and without the looks at each other's notes two editions get one number.

That test also found a livelock in the first version. An owner that repeated its newest record was refused for ever, if the assistant had once stored the same number and given way. It now signs a new one.

A hostile assistant could sign the last possible number. Its numbers count only up to four thousand million, which leaves the owner 294 million.
