# record-3: a slow sensor's alert, raised again after a clear or an edit, has no cause in its record

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** The alert came at a tick from the latest value, whose sample lay before the window. A rule with no steps has no look-back.

**Fix.** The finding gives that sample's time, and the alert's `lead` takes its causes back to it.

**Why not a longer look back.** That would have changed the scope of saved records, and asked for time before a sensor's first sample.

**Not done.** `changes` is still met until the sensor's next sample, so it rings again after a clear.

**Tests.** `TestASlowSensorsAlertThatRingsAgainSavesTheSampleBehindIt`.
