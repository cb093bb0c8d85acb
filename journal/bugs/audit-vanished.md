# audit-vanished: an alert that the last edge shows as it dies disappears

**Found by** the audit, in one run of seed 9104, on cores that it shared with the whole test suite.

**How it showed.** In a blackout, the last edge showed a `pending` alert just before it was killed. No machine had it afterwards. Its episode got another alert, dated 0.7 s earlier, with a complete record.

**Cause.** A notice waited 250 ms for its own disk, and was then shown, and only then sent to other edges. The wait also ended when a write failed, and ran on while the process was frozen.
The first notice replaced its file, so it was in no file that a restart reads until one sync had ended, and durable only after two. A kill lost it, with no loss of power.

**Fix** (`edge/noticekeep.go`). A notice goes to the disk and to every edge in reach at once, and is shown when one of them has it. Another edge first gives its own disk 200 ms.
An edge whose calls have all failed is alone, and waits 200 ms for its disk, counted in steps of 25 ms so that a freeze does not use them up.
The file stays open even when it is empty, so a notice costs one sync. One that waits behind an earlier sync is written ahead, to the file and to any draft of its replacement, so that a kill can't take it.

**Not chosen.** Waiting for the disk without limit: a lone edge with a hung disk would not alert, which breaks promise 7.

**Left,** as part of [K1](K1.md). An edge that is alone, whose disk takes over 200 ms, and that loses power before the sync ends, has lost its only copy. The alert says that it may be on one machine only.

**Tests.** `TestAnAlertIsKeptBeforeItIsShown` in the simulation, of which three stories in five failed before, and `TestANoticeThatIsWrittenAheadOutlastsAReplacement`.
