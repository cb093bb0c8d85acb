# strain-1: one sensor with many small gaps delays all of a farm's alerts

**Found by** an independent test under stress, on real processes. A 100 Hz sensor lacked three samples in ten, and one alert saved it. Unrelated alerts then took up to 17 s.

**Cause.** Each lost sample is an open gap, and is pulled again. `hasTold` built the set of all told gaps for each, and `Spans.Add` copies its set, so a round cost the cube of the gaps. Alerts waited for that: see [strain-5](strain-5.md). HQ loaded a whole track for each piece, even one with no sample.

**Fix.** `hasTold` takes only the gaps that meet its own, and lists of gaps are copied only if they change. `Spans.Union` is one pass, and `Spans.Put` builds a set in place. HQ loads nothing for a piece that is only a gap.

**Tests.** `TestAskingAgainForManyGapsCostsLittleForEach`.

**Left.** Each gap is still pulled by itself, for 15 minutes.
