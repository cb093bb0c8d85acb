# wire-18: `more_of` with a newer farm dropped the connection

**Found by** an independent test of the clients and connectors.

**How it showed.** After an import that added a farm and changed a sensor, the request got no answer. A newer turbine was said not to exist.

**Cause.** The farm was found in the new catalogue, and then looked up in the snapshot's.

**Fix.** The snapshot's catalogue is used only for a farm on which it has lost streams. A name that only the new catalogue has is refused in true words.

**Test.** `TestMoreOfASnapshotAfterAnImportThatAddsAndDrops`.
