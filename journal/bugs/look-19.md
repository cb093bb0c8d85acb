# look-19: the handover called an acknowledged critical alert unacknowledged

An independent test of the pages of 0.6.0 in a browser found it. Nor did it mark provisional alerts.

**Cause.** A row had all of a rule's alerts, under the worst one's severity.

**Fix.** Each severity has its row, which counts the provisional.

**Test.** `TestAHandoverCountsEachSeverityApartAndMarksTheProvisional`.
