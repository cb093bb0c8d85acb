# screen-25: an open page kept an old role

**Found by** an independent test of the pages in a browser.

**It showed** as buttons and a tab that stayed until a reload.

**Cause.** The page asked for the role once.

**Fix.** It asks every 2 s.

**Test.** "an open page follows a change of role", in `pages/test/admin.test.js`.
