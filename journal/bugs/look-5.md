# look-5: a double click took two alerts out of a case

An independent test of the pages of 0.6.0 in a browser found it. Removing an alert also took those that had been taken in for its sake, unsaid.

**Cause.** Remove acted at once, and the next row moved under the pointer.

**Fix.** Remove asks, and says what else leaves. On every page, the second click of a double click presses no button that has changed since the first.

**Test.** `pages/test/slips.test.js`.
