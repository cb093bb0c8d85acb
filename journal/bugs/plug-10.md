# plug-10: an export had the tags, registers and alarm texts of another farm's model

**Found by** an independent test of the clients and connectors.

**How it showed.** They were in `catalog.json` and `manifest.json`, without `--full`.

**Cause.** The fix of [wire-15](wire-15.md) took out other models, and left their sensors.

**Fix.** Of a sensor that no model of the export has, only its id, count and rate stay.

**Test.** `TestOnlyAFullExportHasNotesAndOtherFarms`.
