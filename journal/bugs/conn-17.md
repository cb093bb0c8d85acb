# conn-17: after a gap, exports lose a report-on-change value until its next change

An independent test of the connectors found it. A door's gateway paused for 10 s. The record listed those 10 s, but COMTRADE had no value for 50 s, and CSV no row after the gap.

**Cause.** The views passed over every restatement of a sample that they had shown, and COMTRADE rightly holds no value across a gap.

**Fix.** They keep the first restatement after each gap. `verify` makes the views again and compares their bytes, so this is version 2 of the export, and version 1 is checked by the old rule.

**Not changed.** The API's download still has each sample once, so that its numbers rise by one and a saved revision reads as it did. There, the last value holds again where the gap ends.

**Cost.** An earlier `windsnap` refuses to verify or replay a new export.

**Test.** `TestAValueThatStandsAfterAGapIsShown`.
