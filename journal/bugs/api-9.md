# api-9: `verify` passes an added Parquet file in a subfolder

**Found by** an independent test of what leaves the system.

**Cause.** It matched four exact pairs of folder and ending.

**Fix.** Any unlisted file under a data folder is a problem, hidden files apart.

**Test.** `TestVerifyCatchesTampering/one_in_a_subfolder`.
