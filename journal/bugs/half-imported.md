# half-imported: a file passes its preview, and its import stops half way

**Found by** [an independent trial](../independent-0.6.0-history.md), with 8,050 lines of which 50 contradicted earlier ones. It stored 9,168 of 15,950 values. No release had it.

**Cause.** The check counts the later of two such lines as odd. The reading that stores counted both, and so passed the limit of 1% at the file's end, before its last batch.

**Fix.** A value that the check has found in dispute is passed over, and makes no line odd again.

**Test.** `TestAFileThatPassesItsCheckIsStoredWhole`.
