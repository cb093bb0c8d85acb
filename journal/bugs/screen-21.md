# screen-21: a stale form gave a removed group its role again

**Found by** an independent test of the pages in a browser.

**It showed** when one admin saved only the client's secret, after another had removed a group.

**Cause.** The form sent the whole record, from a card that was never read again.

**Fix.** The record has a `version`, and a save that sends an old one is refused. The card is kept fresh.

**Test.** `TestAStaleSaveOfTheProviderIsRefused` in `web/signin`, and a test in `pages/test/admin.test.js`.
