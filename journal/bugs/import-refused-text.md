# import-refused-text: an import was said to break a rule whose text this release refuses anyway

**Found by** a reading of the fix of [check-22](check-22.md).

**It showed** with a rule that an earlier release had stored, such as one with `for 10s 20s`. Every import was refused, because "the new catalogue would break" it.

**Cause.** An import checks each rule's text, and this one fails under any catalogue.

**Fix.** The refusal gives that cause, and says to reword the rule. The manual lists it.

**Not taken.** Carrying the stored plan across the import. With no text to check, nothing would show that the import had changed its sensors or a limit's unit, as in [import-6](import-6.md).

**Test.** `TestAnImportSaysThatARulesTextIsRefusedWhateverTheCatalogue`.
