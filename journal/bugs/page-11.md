# page-11: advice that can't be followed

**Found by** an independent test of the pages in Chromium: a rule that was too large to try on one turbine was to be narrowed to some turbines. A removed rule whose name was taken was to get another, with no field for it.

**Cause.** One message served every rule that is too large, and an undo took no name.

**Fix.** Fewer turbines are advised only where several are tried together. An undo takes `name`, and its dialog has the field.

**Test.** `TestFewerTurbinesAreAdvisedOnlyWhereTheyHelp`, `TestARuleWhoseNameIsTakenComesBackUnderAnother`, and `pages/test/truth.test.js`.
