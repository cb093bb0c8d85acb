# inlet-6: after a new token, or a move to reading directly, steady switches stay unknown

**Found by** an independent test of the clients and connectors.

**How it showed.** The pump stayed unknown however often the new gateway reported it, and its gated alert was missed.

**Cause.** The report was put aside as a resend, and the value went by its first gateway's signs of life.

**Fix.** Another origin's report is a twin of the change (`lastvalue/twin.go`). The value stands as the best of them has it. Carries keep four origins' last reports.

**Test.** `TestAnyLiveGatewayThatReportsAValueMakesItKnown`.

**Cost.** A report counts after 2 s, as any repeat does.

**Not chosen.** Handing the value to the last reporter. Of a redundant pair, that one may be the first to die.
