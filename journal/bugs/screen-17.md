# screen-17: the median of directions on the Trends page passes 360

An independent test of the pages in a browser found it. It read 360.6.

**Cause.** The middle of two values on either side of north was not wrapped.

**Fix.** It is wrapped, on either scale.

**Test.** `the median of directions near north stays on the compass`.
