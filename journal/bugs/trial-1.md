# trial-1: the power curve pairs slow power with earlier wind

**Found by** an independent trial from the manual alone.

**Cause.** The wind weighed by time, and power by samples.

**Fix.** Both weigh by time, and a slow wind goes through the curve before the mean. See [like-with-like.md](../like-with-like.md).

**Test.** `TestSlowSensorsAreHeldAgainstThePowerCurveOfTheSameTime`, and the random rules on curves.
