# glass-3: the grid report said "Dips 0" of the sag that raised its alert

**Found by** an independent test of what people are shown. The voltage fell to 83% for 25 s, and the rule had `for 20s`.

**Cause.** The level was the median before the alert, which was the sag itself.

**Fix.** A median that is beyond the limit of one of the event's alerts is no level: the values within that limit give it. With no such rule, a voltage that is seen to fall and recover takes its level from after the event. If only the fall is seen, or every value is beyond the limit, the dips are "not known", with a note.

With no alert on the voltage, a sag of up to 20% from before the snapshot gives the same samples as a swell that follows the event and lasts. Both are now "not known".
A voltage that is the same for the whole minute is its own level, as the page's method says.

**Cost.** A swell of over 11% that lasts is no longer "Dips 0".

**Tests.** `TestADipIsAFigureABoundOrNotKnown`, which plays both, `TestAVoltageBeyondItsAlertsLimitIsNoLevel` and `TestASagFromBeforeTheSnapshotIsNoAllClear`.
