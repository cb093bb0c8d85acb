# glass-3: the grid report said "Dips 0" of the sag that raised its alert

**Found by** an independent test of what people are shown. The voltage fell to 83% for 25 s, and the rule had `for 20s`.

**Cause.** The level was the median before the alert, which was the sag itself.

**Fix.** A median that is beyond the limit of one of the event's alerts is no level: the values within that limit give it. With no such rule, a voltage that is seen to fall and recover takes its level from after the event. If only the fall is seen, or every value is beyond the limit, the dips are "not known", with a note.

**Tests.** `TestADipIsAFigureABoundOrNotKnown`, `TestAVoltageBeyondItsAlertsLimitIsNoLevel`.

**Still open.** With no alert on the voltage, a sag of up to 20% that began over 30 s before the event still passes for the level, as does any that outlasts the snapshot on both sides. The catalogue has no nominal voltage, and the samples alone fit a swell after the event as well. The sensor's trends could tell, which was not tried. `TestKnownASagFromBeforeTheSnapshotIsNoAllClear` shows it.
