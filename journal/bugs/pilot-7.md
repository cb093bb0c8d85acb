# pilot-7: the grid report gives an all-clear for bad samples

An independent trial of a pilot site on real processes found it. A meter that sent only `bad` for 20 s had "0 dips, kept producing".

**Cause.** Bad samples were dropped, and the stream still counted as whole.

**Fix.** Their time is not known, and is noted.

**Test.** `TestADipIsAFigureABoundOrNotKnown`.
