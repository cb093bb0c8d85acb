# import-sliver: a smaller count made alerts name input that was never due

**Found by** [a check of imports](../independent-0.6.0-imports.md) on real processes. After a count fell, nine alerts said that they were judged without 35 ms of the set.

**Cause.** A gap begins half a step after a sensor's last sample. If the sensor was retired before the next was due, that sliver stayed. So did one before its first sample, when it came back.

A retired switch's records also blamed its source for up to a second, from its last restatement to the import.

**Fix.** A gap across a retirement counts only where it lasts for over a period of the sensor's time in the set. A switch's note begins a second earlier.

**Tests.** `TestAnAlertNamesNoSampleThatWasNotDueAsASensorLeftOrCameBack` and `TestARetiredSwitchIsNotCalledSilentSinceItWasLastRestated`.
