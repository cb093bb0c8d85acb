# input-6: the batch server hangs up on an unknown message type

**Found by** an independent test of the clients and connectors.

**How it showed.** The manual says that unknown types are ignored. The server answered `malformed`, and a test wanted that.

**Cause.** Unknown types and known ones out of turn shared one case.

**Fix.** Only the second are refused.

**Tests.** The row "after an unknown type" of `TestBadInputGetsAClearErrorAndHarmsNothingElse`.
