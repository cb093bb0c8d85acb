# screen-19: a peer's gap looks like the turbine's own

An independent test of the pages in a browser found it. It was hatched, and the note still said "the median of 5 others".

**Cause.** All lines' gaps were hatched alike.

**Fix.** Only the turbine's own are. The note names the peers that have gaps, and says that the median there is of the rest.

**Test.** `a peer's gap is named as its own`.
