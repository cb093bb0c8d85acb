# caveat-12: If late samples come after the log has dropped the rest of their ten minutes, the trend has only the larger part

**Found by** an independent test of the manual's stated limits.

**Cause.** A row could only be made again from the logs. With part of it dropped, the one with more samples was kept.

**Fix.** Summing again also sums the samples that have arrived since the stored row was made, at times for which the logs neither had nor lost any (`internal/edge/trending/rest.go`). If the logs report a loss, those are added to the row. So a resend of dropped samples counts once.

**Test.** `TestLateSamplesAreAddedToARowWhoseOwnTheLogHasDropped` in `internal/edge/trending`.

**Limit.** A late sample that lies among dropped ones of its kind can't be told from a resend, and is not added.
