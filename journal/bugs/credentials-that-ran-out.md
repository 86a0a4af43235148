# Credentials ran out unseen, and the advice for one lost its courses

**Found by** independent tests of the operator's tools, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With the enrolment server down, `health` said that all was well until every lab's credential ended. | A failed renewal went only to the log. | A node that has missed a tenth of its time for renewing, six days by default, has the problem `unrenewed`, and `health` passes that on. |
| `doctor` told a lecturer whose credential had expired to get a new one, and `join --replace` overwrote her only key. | The advice did not know that the credential would renew itself. | It says to keep it. `join --replace` keeps the old file beside the new. |
| A credential that a mail had indented was blamed on the version, with the same advice. | PEM allows no indentation or blank lines. | White space around line ends is dropped first. For a damaged one the advice is to restore it. |

They cost nothing. A credential from `authority issue --valid-for` does not renew, and only `doctor` and the metrics tell of its end.

**Tests.** `TestACredentialThatIsNotRenewedIsATroubleLongBeforeItEnds`, `TestJoiningAgainKeepsTheOldKey`, `TestACredentialSurvivesBeingPasted`.
