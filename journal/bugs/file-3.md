# file-3: `replay` judged samples that were marked bad

**Cause.** Only the heading and the words of windsnap's own exports were known.

**Fix.** A quality's column is found whatever its case, marks or place, and its cells are read as a gateway's are. A maker's own numbers are refused.

**Test.** `TestARecordingIsReadRightlyOrRefused`.
