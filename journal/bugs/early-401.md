# early-401: an edge with no configuration called good tokens wrong

**Found by** an independent test of the operator's tools, after `drop-ledger`. Many clients drop their samples on a 401, or stop trying.

**Cause.** No accounts passed for a list that lacks the token.

**Fix.** Line protocol and the API answer 503, and MQTT "server unavailable". The machine's set-up token still works.

**Tests.** `TestAnEdgeWithNoConfigurationCallsNoTokenWrong` for both protocols, and `TestAnEdgeThatWaitsForItsAccountsCallsNoTokenWrong` in the simulation.
