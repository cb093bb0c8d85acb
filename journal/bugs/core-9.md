# core-9: a partial record skips a number between neighbouring samples

**Found by** an independent test of the core.

**It showed** as the numbers 0, 1, 2, 4, 5, 6 on all six samples of a slow sensor, where 2 s between two of them had not crossed the link.

**Cause.** Any listed span skipped at least one number, also if no sample was due in it (`snapshot/assemble/number.go`).

**Fix.** A span takes as many numbers as the declared rate gives. Only a silence takes at least one, since that is found by the sensor's real spacing.

Numbers are worked out at each read, while a saved revision stores its consumed ranges in those numbers, so old revisions must keep the old rule.
The mark that tells them apart is in the sheet, and not in the alert's row: a machine of 0.2.0 would drop it from a row that it rewrote, and nobody rewrites a sheet.

**Test.** `TestAMissingSpanTakesOnlyTheNumbersThatWereDueInIt`. The script that found it passes.
