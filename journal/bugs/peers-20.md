# peers-20: a file with a sensor in each line loses its units and qualities

An independent test with other makers' files and programs found it. 1.5 MW was stored as 1.5 kW, and a bad 850 °C as it stood.

**Cause.** Only wide files had their headings checked and listed. Nothing read qualities.

**Fix.** Both kinds of file are checked and listed. `replay`'s reader of qualities is in `csvfile`, and serves both.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.
