# pry-10: a switch that changes just after an import has a hole up to that

**Found by** an independent test of the latest fixes.

**How it showed.** Four of ten records lacked 0.2 to 0.6 s of a door that had just got a new id.

**Cause.** An heir that had any sample by 2 s after the import inherited nothing.

**Fix.** One whose first sample is after the import inherits the value of the import's time.

**Test.** `TestAnHeirThatChangesAtOnceHasItsValueUpToThat`.

**What failed.** The first version of this fix did nothing, and the script passed by chance. Its test passed without the fix too, which is how that showed.

**Open.** In six runs of fifteen, each record still lacks 0.1 s at the import. Handing on the signs of life from just after it changed nothing. `known/cases/wire/change_after_import_leaves_hole.py` shows it.
