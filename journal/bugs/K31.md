# K31: after a clock steps back, an earlier change stays in force, and a hold can be broken

**Found by** reading the design against promise 8.

**Cause.** The two runs of a right or slow clock are merged by time.

**A wrong guess.** We had argued that periodic samples can't decide it, since a second, delayed gateway would send the same. But gateways are told apart, and a delay never gives a sensor other samples for times that it has filled.

**Fix.** Changes move with their gateway's periodic samples, when those show the step.

**Two worlds, without such samples.** "On" comes stamped 10:00:05, and a second later "off" stamped 10:00:00. If the clock stepped back, the switch is off. If the second message was held up, it is on, and promise 10 says that order doesn't matter.

The value is then [unsure](../unsure-values.md) until it is reported again.

**Tests.** `TestChangesWhoseTimesAndArrivalsDisagreeLeaveTheValueUnsure` and `TestPeriodicSamplesThatAreOnTimeDoNotOrderChanges`.
