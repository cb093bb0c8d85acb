# anew-6: Once a gateway name has sent an OPC Classic quality, its 0 is bad for good

**Found by** an independent test of the latest fixes.

**How it showed.** A gateway sent quality 192, and was then moved to OPC UA, where 0 is good. Under a new token with the same name, 75 hot samples got 204 and raised nothing.

**Cause.** The fix of [caveat-2](caveat-2.md) kept the dialect by the gateway's name, and nothing removed it.

**Fix.** The note has the serial of the credentials, which a renewal keeps. New ones inherit the dialect for 10 s from their first 0, and keep it only by sending a number from 1 to 255 (`field/quality.go`).

**Test.** `TestNewCredentialsLoseTheirNamesDialectUnlessTheyShowIt`.

**Cost.** After such a move, 10 s of good samples are kept as bad.

**Not chosen.** Starting afresh at once: a routine change of token would let a failed probe's first message pass for good. Ending the dialect at an OPC UA status: one Telegraf can relay both sorts.
