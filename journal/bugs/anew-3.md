# anew-3: After a sensor gets a new id, a corrected import of its trends is averaged with the wrong one in longer steps, and `--remove` brings the wrong one back

**Found by** an independent test of the latest fixes.

- **0.4.0:** no: it hid the old rows (judge-2), and gave no wrong value. A regression of cfa3dfbf.
- **Steps:** import a day at 600. Move the sensor to another component. Import the day at 60. Then `--remove` it.
- **Expected:** 60 at every step, and then nothing.
- **Got:** 60 at `10m`, but 330 at `1h` and `1d`. `--remove` says "Removed 144 values", and every step then gives 600, for good.
- **How often:** 2 of 2.
- **Cause:** trend/follow.go `join` prefers one row only if `step == 1`, and adds them otherwise. Imports and removals touch only the present id.

**Fix.** On a day with rows under several ids, `store.Follow` joins ten-minute rows and only then sums them into steps. An import or a removal also replaces what was imported under the sensor's earlier ids, and leaves out what was measured under one.

**Test.** `TestAnImportIsCorrectedAndRemovedAfterItsSensorHasMoved` in `internal/trend/store`.

**Cost.** Such a day is read without its summary.
