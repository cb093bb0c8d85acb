# away-read-twice: a test of parked data fails once in 100

**Found by** CI, and traced by two independent readers.

**How it showed.** `TestParkedDataIsFoundFromTheLogsAlone` lacked one of three samples, on busy cores.

**Cause.** The stand-in for the logs read `Away` once for the entries and again for whether they were whole. If the test brought the edges back in between, a partial answer was called whole. The real sink takes both from one result.

**Fix.** So does the stand-in. The test is as it was, and passed 1,600 runs of that case on crowded cores.
