# pry-1: another device's quality withdraws true alerts

**Found by** an independent test of the latest fixes.

**How it showed.** One sample with quality 192 from another turbine behind the same bridge, or a line with no sensor, made an OPC UA gateway's zeros of the last hour bad.

**Cause.** The fix of [caveat-2](caveat-2.md) went by the token alone.

**Fix.** Only a sample of the same turbine does that.

**Test.** `TestOnlyATurbinesOwnSamplesMakeItsEarlierZerosBad`.
