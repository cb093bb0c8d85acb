# screen-1: the grid report takes an earlier dip for the normal voltage

An independent test of the pages in a browser found it. With two faults 29 s apart, the second one's report had no dips. With 20 s between them, it had the first one's figures.

**Cause.** The level was the median of the first 5 s, and the row showed the deepest dip of the whole minute.

**Fix.** The level is the median of all the time before the event, by how long each value stood. If the voltage is over a quarter higher afterwards, that is the level. The row shows the deepest dip within 5 s of the event, or else the nearest, and notes a deeper one.

**Test.** `TestADipIsAFigureABoundOrNotKnown`.

Simply taking the higher of the two medians was rejected: a lasting swell of 15% would make the time before it a dip. `deepest` in the JSON is the event's dip.
