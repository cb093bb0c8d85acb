# look-2: a note that missed its box overwrote verdicts

An independent test of the pages of 0.6.0 in a browser found it. The letters of a note acted as keys, on one alert after another.

**Cause.** Every digit, S and N outside a box acted at once, also on an alert that had a verdict.

**Fix.** A key asks before it replaces a saved verdict. Any character that is no key turns the keys off, and the page says so.

**Test.** `pages/test/slips.test.js`.

Putting the focus in the next note was rejected, since a verdict's digit comes first there. A first version turned the keys on at every `input` event, whose redraw undid the tick of a checkbox. Words that begin like `2n` still give an alert that has no verdict one.
