# wire-2: the Go client squeezes 2 s of samples into nanoseconds

**Found by** an independent test of the clients and connectors.

**How it showed.** A clock drifted past 2 s fast, or was put right from 1.9 s. A true alert was missed, and a rate of change rang.

**Cause.** The offset went to its target as fast as farm time allowed, which is 1 ns a sample.

**Fix.** A correction backwards of up to 3 s takes a tenth of each batch's length.

**Test.** `TestASmallCorrectionSqueezesNoSamples`.

**Cost.** For up to 30 s, steps are a tenth short, and each batch has an offset of its own.
