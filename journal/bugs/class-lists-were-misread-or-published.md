# Class lists were misread, or published

**Found by** an independent test of inputs from the outside world.

| How it showed | Cause | Fix |
|---|---|---|
| A list inside the course's folder went to the class, with its grades. | `publish` never compared the two. | It refuses a planned file that has the bytes of any list that this user's commands have read. |
| `Haddad, Noor,nhaddad,` made `noor` a reader. | Empty cells at a row's end were dropped before its width was checked. | The width is that of the row as written, in tables with no headings too. |
| Rows that began with `#` vanished. | Each was a comment. | A spreadsheet's error is no comment. In a table, any other such row is refused, unless a space follows the `#`. |
| A student called Reader was taken for the headings. | Any known word in a first row made it the headings. | Under such a word, a column that is mostly written like surnames is refused. |
| A second export with its columns in another order was read by the first's headings. | Only an identical row of headings was noticed. | A later row that has the readers' heading is refused. |
| A second `--readers` replaced the first. | The flag could be repeated. | It is refused. |

**Cost.** Brightspace's exports, which put `#` before each id, are refused with that cause, and not read. So is a table whose rows, but not its headings, end in a spare comma.
A list that was edited since, or that the page uploads, is not noticed.

**Faults of the first form,** from an independent test. `#DUPONT` passed for a spreadsheet's error, so a student who was commented out was admitted. Only a list that this very `publish` was given by its path was noticed. And `--column 3` still dropped a first student called Reader. All three are mended.

**Tests.** New rows in the tests of `classlist`, `TestARowThatHasShiftedIsRefusedInATableWithNoHeadings`, and `TestAClassListIsNeverPublishedWithItsCourseNorReplacedByASecond`.
