# screen-3: the grid report says "0 dips" of a voltage that is missing

An independent test of the pages in a browser found it. The voltage was missing from -1 to +4 s.

**Cause.** Any sample at all made the count known.

**Fix.** No dips is said only if every phase is known for all the time that its snapshots are of, and for the event itself.

**Test.** `TestADipIsAFigureABoundOrNotKnown`.
