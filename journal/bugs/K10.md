# K10: `flood` reported 52 alerts as not raised

**Found by** a run of `windsnap bench flood --seed 671385737`, and explained by an independent test under load.

**It showed** as missing alerts of the rule `mistaken limit`, on the vibration sensors of two turbines. They had been raised, and the oracle agreed with them. One came 254 ms after the flapping began.

**Cause.** The story was wrong. It allowed two samples of a 10 Hz sensor. That sees a 60 ms square wave at phases 40 ms apart, so its first two samples can both be in the low half. Three can't.

**Fix.** The story allows three samples if half the wave is shorter than the time between two, and still two otherwise. The oracle goes on checking each alert's exact time.

**Test.** The scenario, with that seed.
