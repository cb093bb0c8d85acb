# audit-vanished: an alert that the last edge shows as it dies disappears

**Found by** the audit, in one run of seed 9104, on cores that it shared with the whole test suite.

**How it showed.** In a blackout, the last edge showed a `pending` alert just before it was killed. No machine had it afterwards. Its episode got another alert, dated 0.7 s earlier, with a complete record.

**The likely cause,** by reading. A notice waits 250 ms for its disk, and is then shown anyway, so that a slow disk delays no alert (`edge/notices.go`). No other edge was left to keep it.

**Open.** No fix was tried. As in [K1](K1.md), a lone edge whose disk is slow can't both show an alert in time and be sure to keep it.
