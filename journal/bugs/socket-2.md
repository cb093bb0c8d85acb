# socket-2: the grid report invents a trip, and misses a dip

**Found by** an independent test of what people are shown.

**How it showed.** With power at 0.1 Hz, a second at zero was a trip. A turbine that stood over a warning's limit had "Dips 0" for a dip to 85%.

**Causes.** Each sample of power stood until the next, however far off. And the usual voltage was left out as a fault, so the dip gave the level.

**Fix.** With samples over 1.5 s apart, a trip needs low ones 10 s apart, and a ride through needs high ones no further apart than that. A note gives the bound on a trip's time.
A voltage that is high from the start is its own level. If it then falls for good, its dips are not known.

**Not tried.** Keeping each turbine's limits apart would not do: its own warning is raised again as it recovers.

**Tests.** `TestSlowPowerShowsOnlyWhatItsSamplesDo`, `TestAVoltageThatStandsOverAnAlertsLimitShowsItsDips`.
