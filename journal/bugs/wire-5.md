# wire-5: An edge with a full disk acknowledges samples under an old catalogue, and they are never judged

**Found by** an independent test of the clients and connectors.

- **Steps:** One edge of three has a full disk, and stops following the ledger. An import gives oil temp a new id, and adds brake temp. Gateways write both to that edge by line protocol, and both overheat. The disk is then freed.
- **Expected:** six alerts, or 503 so that gateways move on. Its `/readyz` does give 503.
- **Got:** 0 of 6, also once the edge has caught up. The oil's 90 hot samples get 204. The brake's get 400 "has no sensor", which means "don't resend". Coverage then has no `unjudged` span.
- **How often:** 3 of 3.
- **Cause:** `field.Inputs.NewWrite` goes by the edge's own catalogue, however far behind. The root is office-2's, but a fix for tokens alone would leave this.

**Fix.** Each beat has its edge's catalogue version. An edge that is not led, and hears of a newer one, takes no samples. [plug-1](plug-1.md) has the same for MQTT, and the test.

**Cost.** Such an edge's gateways must move to another.
