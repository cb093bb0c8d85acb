# steward-9: an imported value was lost when the farm's own row arrived

An independent test of the operator's tools found it, with a set of two sensors of which only one is measured.

**Cause.** Of two rows that were made apart, the farm's always counts, and it took only measured values from the other.

**Fix.** It also takes imported values for sensors that it lacks.

**Test.** `TestAnImportedValueStaysBesideAFarmsRowUntilItIsRemoved`.

**Cost.** If a farm revises a row that has an imported value while that is replaced or removed at headquarters, the farm's copy still wins.
