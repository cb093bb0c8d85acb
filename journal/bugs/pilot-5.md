# pilot-5: a switch's fault that comes back after the clear time doesn't ring

**Found by** an independent pilot. A pump tripped twice, 10.8 s apart, and gave one alert.

**Cause.** The clear time was looked at only on whole seconds, as were the 400 ms against chatter.

**Fix.** As [judge-5](judge-5.md).

**Test.** `TestAValueThatReportsOnChangeIsTestedAsItsGateOpensAndAsItClears`.

**Cost.** As judge-5.
