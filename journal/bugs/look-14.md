# look-14: a case and the counts did not say that a farm was unheard

An independent test of the pages of 0.6.0 in a browser found it.

**Cause.** They did not look at the link.

**Fix.** The signed page, a case's rows and the counts say so.

**Test.** `TestACaseSaysThatItsFarmWasNotHeard`.

Still open: a shelf that has not reached its farm counts as in force on Fleet.
