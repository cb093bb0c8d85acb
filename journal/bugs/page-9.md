# page-9: drafts are lost between two tabs

**Found by** an independent test of the pages in Chromium: one New rule tab erased the other's text, while both said that it was kept.

**Cause.** The browser had one draft for each address.

**Fix.** An address may have several. A new tab goes on with the latest. If the tab that wrote that is still open, it sees the change and keeps its own as a second one. A tab remembers which is its own.

**Test.** "two tabs keep a draft each" in `pages/test/truth.test.js`.
