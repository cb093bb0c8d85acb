# alert-7: `alerts watch` garbles the alerts of its failover

**Found by** an independent test of what leaves the system. An alert that fired while the watch changed machines was printed as `active`, dated before it happened, with no message.

**Cause.** A restated alert was never `RAISED`, and lines were dated by the last batch before the failover.

**Fix.** The watch remembers what it has told. A recent alert that it has not is `RAISED`, and an old one is news if it has since ended or come back.

**Test.** `TestWatchTellsWhatHappenedDuringItsFailover`.
