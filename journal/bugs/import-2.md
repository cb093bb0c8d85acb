# import-2: after a turbine moves to a new feeder, a record is complete with no samples

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** The new feeder's alert was dated before the import, and the catalogue of that time had no turbine on it. An empty scope lacked nothing.

**Fix.** [A task keeps one binding](../imports.md). A farm that is still on 0.2.0 can raise such an alert, so headquarters also lists an alert with no causes as partial.

**Wrong guess.** Refusing the alert's key where headquarters looks up its rule would have made old records unreadable, and one open row would have stopped the judging of all.

**Tests.** `TestAnAlertEndsWithItsFeeder`, `TestAnAlertWithNoCausesIsNeverComplete`.
