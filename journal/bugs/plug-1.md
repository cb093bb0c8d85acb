# plug-1: on MQTT, an edge with a full disk acknowledges samples under an old catalogue

**Found by** an independent test of the clients and connectors.

**How it showed.** As [wire-5](wire-5.md): 180 hot samples were acknowledged, and raised none of six alerts.

**Cause.** That fix was in the function by which line protocol begins a write. MQTT had a copy of it.

**Fix.** Both use one (`field/turn.go`). Such an edge ends its MQTT connections, and refuses new ones.

**Test.** `TestAnEdgeThatHasMissedAnImportTakesNothing`.

**Cost.** What a QoS 0 connection had sent in its last moment goes with it, as at any other end.
