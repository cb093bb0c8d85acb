# look-22: Events did not say that its days are in UTC

An independent test of the pages of 0.6.0 in a browser found it. A day that had not begun there was refused in garbled words.

**Cause.** The boxes had no zone, and one refusal served for three faults.

**Fix.** The boxes say UTC, and each refusal has its own words.

**Test.** `pages/test/events.test.js` finds the box by that label.
