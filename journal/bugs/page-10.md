# page-10: Copy link copies another view

**Found by** an independent test of the pages in Chromium: after Back, or a link to the same alert, the link had another zoom than the page.

**Cause.** The view was written to the address only when the view changed.

**Fix.** It is written again whenever the address changes within the page.

**Test.** "a copied link is of the view" in `pages/test/truth.test.js`.
