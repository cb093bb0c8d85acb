# glass-8: on trends, one stopped turbine blinded a farm's count, and a direction lost its turns

**Found by** an independent test of what people are shown. With four turbines hot and a fifth stopped, a gated `count above 90` raised nothing. Nor did a nacelle position that stood at 600 degrees, for `above 500`.

**Causes.** A total or count wanted a value of every member, whatever its gate. And a direction's row was wrapped to one turn.

**Fix.** A turbine whose `only while` is known to be false adds nothing. A direction whose range reaches ±540 keeps its plain extremes, and its mean is put on the turn nearest to them.

**What failed.** Rows first named that as a new scale, which the decoder refused, as release 0.4.0's would during an upgrade. They are stored under an old one, so longer steps still wrap.

**Tests.** `TestARuleOnTrendsAlertsAsItDoesOnSamples`, `TestStats`, `TestARowKeepsItsTurnsUnderAScaleThatEveryReleaseReads`.

**Cost.** Rows that were stored earlier stay wrapped.
