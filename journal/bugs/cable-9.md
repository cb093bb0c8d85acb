# cable-9: a window that crosses an import lacks a steady switch with a new id

**Found by** an independent test of the clients and connectors.

**How it showed.** Ten seconds after a gated alert, an import moved its gate to another component. The record listed the gate as `source_silent` from then on.

**Cause.** The old id's changes were kept for 31 s more, but its value lapsed at the import, and so did its signs of life.

**Fix.** For a sensor that has a new id, both last those 31 s (`source/lapse.go`).

**Test.** `TestAWindowThatCrossesAnImportHasASteadySwitchWithANewID`.
