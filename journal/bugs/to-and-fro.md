# to-and-fro: an undone import could fill the log

**Found by** a reading of the fixes for new ids, as a lead, and then a test that never ended.

**How it showed.** A sample that came just at an import which gave its sensor an earlier id again had 32 copies after 3 s, and 2,048 after 6 s.

**Cause.** A straggler is logged again under the id that it misses. Each of the two ids is the other's forerunner, and an entry that meets the import is owed to both, so each copy was a straggler in turn.

**Fix.** An edge first asks the farm's logs for the entry's twins, and logs nothing that one of them has.

**Test.** `TestAStragglerOfAnUndoneImportIsNotHandedToAndFro` in `internal/edge/source`.
