# trial-1: the power curve pairs slow power with earlier wind

**Found by** an independent trial from the manual alone.

**Cause.** The wind weighed by time, and power by samples.

**Fix.** Both weigh by time, and a slow wind goes through the curve before the mean. See [like-with-like.md](../like-with-like.md).

**Test.** `TestSlowSensorsAreHeldAgainstThePowerCurveOfTheSameTime`, and the random rules on curves.

**A second reader** found that a hole in just one of the two still did it. A turbine on its curve read -65% after one bad ten-minute wind, and +185% after one bad power. Such a window now has no value.
See `TestAHoleInPowerOrWindAloneIsNoFaultAndHidesNoLaterOne`. No test had failed without the weighing of power beside a wind that is not slow: `TestPowerWeighsByTimeWhereAWindowHasAFewSamples` does.

**Left.** With two or more samples in a window, the curve is applied to their mean, as on trends. Near its foot, a turbine that is on it at each sample read over 15% high. That is what the manual says the step is, so it is held to be no bug. No independent reader has yet agreed.
