# K25: a frozen edge counts what it reads on waking as heard then, and a silence is missed

**Found by** the simulation, in seed 4005637.

**State.** Open. [Three fixes](../late-input.md#when-a-frozen-edges-input-arrived) were dropped on paper, since each invents silences or loses samples.
A fourth has not been built: to leave out only what is read on waking and is also a copy of a sample that arrived earlier. The log would have to mark such entries, and a live feed remember samples for as long as a freeze lasts.

**Test.** `TestKnownSilenceAcrossAFrozenEdgesWaking`, an expected failure.
