# screen-20: a stale form made a demoted person an admin again

**Found by** an independent test of the pages in a browser.

**It showed** when one admin saved only a new password, after another had demoted that person.

**Cause.** The form sent every field.

**Fix.** It sends only those that were edited.

**Test.** "a stale form changes only what was edited in it", in `pages/test/admin.test.js`.
