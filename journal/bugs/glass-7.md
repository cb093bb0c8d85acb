# glass-7: small untrue answers

**Found by** an independent test of what people are shown. The last was its lead.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `replay` read one model's states by another's words | It took the first sensor of that name | It refuses a column that a rule reads, if the models differ in its states or unit | `TestAColumnWhoseStatesDifferByModelIsRefusedIfItIsRead` |
| An hourly export was imported as ten-minute rows | Nothing checked a file's step | A file whose times all lie a longer step apart is refused. So is a short export whose times fit one. A column that named the step was tried, and dropped, as it changed the export's format | `TestAFileOfALongerStepIsRefused` |
| Change a limit changed 95°F and 95°C in one rule, and named one unit | It kept the last | It names all, so the page ticks nothing | `TestALimitIsChangedHoweverItIsWritten` |
| The Trends ranking gave -358° for a change of 2° | It took plain means and differences | Directions are averaged as vectors, and subtracted the short way | `trends.test.js` |
