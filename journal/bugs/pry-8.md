# pry-8: an offset of 0 for a mended clock withdrew true alerts

**Found by** an independent test of the latest fixes. No release had it.

**It showed** when an admin stopped a gateway, mended its slow clock, set its offset to 0, and started it. Its true, confirmed alerts were withdrawn.

**Cause.** A fix of [caveat-7](caveat-7.md) took that 0 to say that the clock had always been right.

**Fix.** That one is undone, so an admin's offset again moves nothing that is kept.

**Test.** `TestAnAdminsZeroForAMendedClockWithdrawsNothing`.
