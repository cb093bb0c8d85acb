# safe-5: an export had private notes, and every farm's layout

**Cause.** It held the API's status and the catalogue as they were.

**Fix.** Reviews, notes and other farms are left out unless `--full` asks for them.

**Test.** `TestOnlyAFullExportHasNotesAndOtherFarms`.
