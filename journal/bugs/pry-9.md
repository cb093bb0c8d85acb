# pry-9: a batch gateway loses samples at its second import

**Found by** an independent test of the latest fixes.

**How it showed.** A sensor's id went from A to B, and later to C, while its gateway went on with A. A backlog of B's time raised no alert, and a window across the second import was partial.

**Cause.** Runs were kept under the id that they came with and the present one.

**Fix.** They are also kept under each id that the sensor had at their time, or up to 31 s before.

**Test.** `TestASensorIsKeptUnderTheIDBetweenTwoImports`.
