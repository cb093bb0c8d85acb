# cable-8: one gateway's end blinds a switch that another has reported

**Found by** an independent test of the clients and connectors.

**How it showed.** Two gateways reported a steady state, and one, a Sparkplug node, was switched off. The state became unknown, which raised a false silence and shut a gate.

**Causes.** The end of any connection doubted the value, whoever had sent it. And another gateway's report counted only if it came after the one in force.

**Fix.** Where a value stands badly, each gateway whose last word gives it is judged by its own connections and signs of life (`lastvalue/witness.go`). Carries keep what that needs, and the death of an edge is noted for each gateway's connection.
A gateway counts only while its own death would show, and not once it has passed over a change. A refused or lost change still doubts the value for all.

**Tests.** `TestAValueIsKnownWhileAnyGatewayThatReportedItIsAlive` and `TestAGatewayThatHasPassedOverAChangeNoLongerSpeaksForTheValue`.

**Cost.** A few more notices in the carries of sensors that several gateways report, or that edges read.
