# field-16: `trends import` refuses ordinary files

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** One cell, or a guess from two rows, refused a whole file.

**Fix.** Words under a bad quality are left out and counted. More spellings of units are known. A spreadsheet's step is that to the first time that differs. A stamp may be 5 s off. The repeated hour is found by its two values for one time, and no longer by the rows' order.

**Test.** `TestOneOddRowRefusesNoOrdinaryFile`.
