# field-15: a scale is dropped with no word

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** A row with no register never read its scale, and unknown columns were held against a list of words.

**Fix.** A scale or offset with no register is refused. An import lists every filled column that it ignores. Refusing each unknown column of numbers beside a register was considered, and would refuse makers' lists for their row numbers.

**Test.** `TestACellThatWouldHaveNoEffectIsRefused` and `TestAnImportListsTheFilledColumnsThatItIgnores`.
