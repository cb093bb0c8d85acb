# peers-21: an import's rows overwrite each other

An independent test with other makers' files and programs found it. With `Station` before `Turbine`, three turbines' values went to one. An hour that a file had twice lost 77 values.

**Cause.** The first heading that fitted was taken, and nothing looked for repeats.

**Fix.** `turbine` comes before `station`. Two different values for one place are refused by line, across all files. An equal one is counted, and sent once.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.

The command takes about four bytes of memory for each value.
