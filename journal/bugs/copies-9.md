# copies-9: a full outbox dropped an alert's causes, and kept a snapshot by hand

**Found by** an independent test of storage.

**It showed** with the link down and a 10 MB outbox. The alert had none of its 601 samples of cause.

**Cause.** The order was applied to an estimate of three bytes a sample, spread over all disks. When the real bytes ran out, the log dropped whatever came next.

**Fix.** Pins have ranks. A full outbox admits only a better rank than its worst, and then trims the worst, newest first. Making room rewrites a remnant of up to 8 MB.

**Test.** `TestAFullOutboxMakesRoomForWhatMattersMore`, in `internal/edge/log`.
