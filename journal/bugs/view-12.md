# view-12: a peer's gap takes the tested value out of the record

**Found by** an independent trial in a browser.

**Cause.** A jump in sequence numbers counted as a missing cause, though the rule had gone without those samples too.

**Fix.** It doesn't, nor does `source_dropped`, if the step matches its seal. If the rule had more than the record, the seal differs, and the causes are missing as before.

At first the alert's value still went unchecked beside such a gap. A withdrawn alert's record could then serve another tested value, and not show both. The long exam on real processes found that, twice, on a busy machine.

**Test.** `TestAPeersGapTakesNoDerivedSampleThatTheRuleMadeWithoutIt`.
