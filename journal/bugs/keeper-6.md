# keeper-6: three slips of the pages lost what was typed

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After Save, a case's box had its old words until the next answer, so typing on could replace the saved ones | The draft ended before the page had loaded again | The page takes the words from the save's own answer |
| A slow answer to *Case…* closed another dialog, with its note (keeper-7) | It closed whichever was open | It closes only its own |
| On Trends, typing To moved From (keeper-10) | Each keystroke could take the other day along, for good | The other day goes by where it was when the typing began |

**Tests.** Three in `pages/test/slips.test.js`.
