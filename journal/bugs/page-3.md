# page-3: a snapshot by hand saves a later window than its dialog shows

**Found by** an independent test of the pages in Chromium: after 40 s spent on the note, the window was 42 s later than the one shown.

**Cause.** The estimate and the request each took "now" afresh.

**Fix.** An answer has its `at`, and the dialog sends that of the estimate that it shows.

**Test.** `TestADryRunsMomentGivesItsWindow`, and "a snapshot by hand has the window that its dialog showed" in `pages/test/truth.test.js`.
