# page-5: notes are dropped, or shown as someone else's

**Found by** an independent test of the pages in Chromium: the same note, added twice minutes apart, was kept once. A change of verdict put the note under the second person's name.

**Cause.** A repeat of a request was known only by its person and text. A review had one author, the last to change any of it.

**Fix.** A note has its request's key. One with no key is treated as before, which also keeps the replay of older ledgers the same. A farm of an earlier release drops the second note, so it shows at headquarters as not yet told until that farm is upgraded. A review keeps who gave its verdict and who wrote its note.

**Test.** `TestTheSameWordsAgainAreASecondNote`, `TestAVerdictAndANoteKeepTheirAuthors`, and the two tests of notes in `pages/test/truth.test.js`. `TestAcknowledgeAndClear` wanted a second call with the same words dropped, and now wants that of a call with the same key.
