# anew-6: Once a gateway name has sent an OPC Classic quality, its 0 is bad for good

**Found by** an independent test of the latest fixes.

**How it showed.** A gateway sent quality 192, and was then moved to OPC UA, where 0 is good. Under a new token with the same name, 75 hot samples got 204 and raised nothing.

**Cause.** The fix of [caveat-2](caveat-2.md) kept the dialect by the gateway's name, and nothing removed it.

**Fix.** The note has the serial of the credentials, which a renewal keeps, and counts only for those. The [gateway's record](../a-gateway-has-a-record.md) outranks it.

**Test.** `TestUndeclaredCredentialsThatHaveSpokenOPCClassicHaveABadZero`.

**Not chosen.** Ending the dialect at an OPC UA status: one Telegraf can relay both sorts.
