# wiped-holders: a taker's spares were not offered if both holders came back at once with empty disks

**Found by** an independent test of the core, on real processes.

**It showed** as 25 s of `copies_lost` in 2 of 20 records, though the edge that took those samples ran on, and had them.

**Cause.** Spares were offered only if one view had both holders down.

**Fix.** A spare notes when each holder's log was begun, as the ledger has that. A holder with another log is gone too.

**Not chosen.** Any restart of both. Two restarts within 45 s would then send those seconds again, as late input.

**Not looked into.** The finder once saw a switch that was unknown for the lost disks listed as `source_silent`.

**Test.** `TestATakerOffersWhatBothHoldersHaveComeBackWithout`.
The finder's story passes.
