# screen-2: the grid report counts a gap into a dip's length

An independent test of the pages in a browser found it. A dip of 2.1 s, with a gateway killed during it, was given as 7.15 s.

**Cause.** A value stood until the next sample, however far away.

**Fix.** No value stands across a gap. A dip whose start or end was not seen has bounds for its start, length and depth, and the count says "or more".

**Test.** `TestADipIsAFigureABoundOrNotKnown`.

The JSON has two more fields: `at_least` and `began_unseen`.
