# manual-4: after the upgrade from 0.1.0, coverage blamed a disk budget

**Found by** an independent test of the manual's claims.

**It showed** in the coverage of every rule with `for`, for a day after the upgrade, with under 1 MB of 16 GB used.

**Cause.** The summary gave one reason for every unjudged span. [tools-8b](tools-8b.md) added another, and a farm doesn't say which it is.

**Fix.** The summary names no reason. The API's manual lists the possible ones.

**Test.** `TestCoverageGuessesNoReasonForAnUnjudgedSpan`, in `internal/web`.
