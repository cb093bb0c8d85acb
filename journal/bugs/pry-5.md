# pry-5: OPC UA changes that are published a second late lose alerts

**Found by** an independent test of the latest fixes.

**How it showed.** With source times 0.7 to 2.5 s behind the server's, alerts of `for 5s` were withdrawn, or never cleared.

**Causes.** A lag of under 2 s counted as none, so a steady value's sample was dated after the next change. And the fix of [cable-2](cable-2.md) counted quiet from the publishing, which left a hole after each change.

**Fix.** Any lag of over 0.25 s dates those samples, and quiet counts from the change's own time, with that lag.

**Test.** `TestASteadyValueIsSampledByItsOwnClockWhateverTimesItHasHad`.

**Open.** Until a sensor first changes on a connection, nothing shows its lag. So samples of its old value can lie after that first change, for as long as the lag.
