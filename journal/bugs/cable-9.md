# cable-9: a window that crosses an import lacks a steady switch with a new id

**Found by** an independent test of the clients and connectors.

**How it showed.** Ten seconds after a gated alert, an import moved its gate to another component. The record listed the gate as `source_silent` from then on.

**Cause.** The old id's changes were kept for 31 s more, but its value lapsed at the import, and so did its signs of life.

**Fix.** For a sensor that has a new id, both last those 31 s (`source/lapse.go`).

**Test.** `TestAWindowThatCrossesAnImportHasASteadySwitchWithANewID`.

**Batch gateways** still lacked 68 ms, until their next restatement, or all the rest if they had gone over to the new id. For those 31 s a batch now speaks for the former ids too, and its runs are kept under them (`ingest/eras.go`). `TestANewIDChangesNoAlert` has that as a window's end.

**What failed.** Reading the old id from its heir, as the heir's past is read. Neither knew the value between the last sign of life under one id and the first under the other.
