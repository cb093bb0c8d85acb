# screen-18: a spectrum's strongest frequency is another turbine's, or an artefact

An independent test of the pages in a browser found it. It had no name. Over 2.4 s, a tower at 0.216 Hz read 0.391.

**Cause.** The highest bin of any line was printed.

**Fix.** The line is named. A peak of under three cycles in its span is given as a bound.

**Test.** `a spectrum names whose peak it gives, and gives none that its span can't show`.
