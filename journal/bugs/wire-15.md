# wire-15: An export for one maker has other farms' models and power curves

**Found by** an independent test of the clients and connectors.

- **Steps:** Farm 2's row of the layout has another model and its power curve. Export an alert of farm 1, without `--full`.
- **Expected:** neither is in the zip. **Got:** both are in `catalog.json`.
- **How often:** 2 of 2.
- **Cause:** `export/private.go: ownFarms` trims `Farms`, and not `Models`.

**Fix.** The catalogue of an export has only the models of its own farms' turbines.

**Test.** `TestOnlyAFullExportHasNotesAndOtherFarms`. The script that first showed it passes.
