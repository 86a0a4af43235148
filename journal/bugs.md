# Bugs, and what found them

| Bug | What found it | Regression test |
|---|---|---|
| link: a replayed hello cost two signature checks each time, since its counter was looked at last | The flood test, on its first run | `TestAFloodCostsFewSignatureChecksAndLetsMembersIn` |
