# pilot-14: three codes with one time make a COMTRADE file of 851 MB

An independent trial of a pilot site on real processes found it. It had a million rows of 201 channels.

**Cause.** The codes' 1 ns was taken for the step, and the guard bounded only rows.

**Fix.** Spacings under a microsecond, which the format can't show, don't count. The guard bounds rows times channels.

**Test.** `TestABurstOfChangesMakesNoHugeRecord`.
