# look-20: a case dropped a file and an export unsaid

An independent test of the pages of 0.6.0 in a browser found it.

**Cause.** The first refusal ended the sending. A browser gives no reason for a refused download.

**Fix.** Each file is sent, and each failure named. The export waits for the start of an answer before it downloads.

**Test.** `pages/test/slips.test.js`.

**Cost.** An export from the page is begun twice.
