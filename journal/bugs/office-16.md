# office-16: a one-farm account's grid report says that headquarters has no snapshot

An independent test of headquarters' API found it. Headquarters had one, of all farms.

**Cause.** A snapshot that the account may not see was taken for one that is not there.

**Fix.** Such an account is told that none which it may see has the streams, and why.

**Test.** `TestALimitedAccountIsToldNothingUntrue`.
