# glass-4: untrue figures in the grid report

**Found by** an independent test of what people are shown. The last two were its leads.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A met mast and a substation counted as turbines, and one tripped | Every place got a row | A station is listed only if its voltage was saved, has no outcome, and is not counted | `TestADipThatOnePhaseLackedForAWhileMayHaveBeenLower` |
| A dip had no "or lower", though one phase was bad for most of it | Only its two ends were looked at | Any unknown time on any phase makes it a bound, in the farm's line too | The same |
| One reading of -9999 hid a phase's dip | The extremes alone told a waveform from an rms | A waveform has many values on each side of zero, of like size. Readings far below zero count as bad | `TestADipIsAFigureABoundOrNotKnown` |
| A slow voltage had "Dips 0" | Its rate was ignored | A note says what may not show, and over 1.5 s between samples is "not known" | `TestOnlyAnRMSThatIsFastEnoughShowsThatThereWasNoDip` |
| An idling turbine "kept producing" | Any level above zero counted | Up to 10 kW is not producing | `TestATurbineThatIdlesIsNotProducing` |
