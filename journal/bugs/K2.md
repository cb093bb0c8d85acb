# K2: after a clock steps back, samples that equal earlier ones are taken for resends

**Found by** reading the manual against promise 10.

**Cause.** A field sample with the time, value and quality of one that is kept is dropped as a resend. With constant values, the step is then not declared either.

**No fix is possible in general.** These two histories give the farm the same bytes at the same times, from a sensor that reads 61 throughout, in one message a second:

| History | Right answer |
|---|---|
| The clock steps back by 3 s | Keep all, and declare the step |
| The gateway gets no answer for three messages and sends them again, at its usual pace. It stays 3 s behind | Keep each once |

Keeping both runs breaks promise 6 for the second, and dropping one breaks promise 10 for the first. We drop, since the time and value of such a sample are kept all the same. Only the batch protocol's numbers tell the two apart.

**Mended** where a fast clock is set back: the runs then get different offsets, also in the first 2 s, so neither passes for the other ([check-16](check-16.md)).

**Tried, and taken out.** We kept an equal sample if it came over a second after its first copy, and one step after the sample before it, as a second run does and most resends don't.
That kept 199 of the test's 200. But what a reader kept then depended on how the entries were batched, and on entries outside a late sample's span, so `TestBatchingMakesNoDifference` and `TestNewsIsNeverTooNarrow` failed. It also answers the second history wrongly.

**Mended** too where the input tells. An equal sample is no resend if its message gives any sensor a new value for an old stamp, or if it came on time for a second run and fills a hole in it.
The runs get different offsets, so reading needs no look back ([dating](../dating.md)). Where all is equal, the samples after the step are `unverified`.

**Tests.** `TestASteadyValueFollowsAStepBackThatTheRestOfItsInputShows` and `TestATimeThatTheInputCannotSettleIsMarked`.
