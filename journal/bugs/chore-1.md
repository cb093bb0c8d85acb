# chore-1: A restore cuts off gateways whose tokens are newer than the backup

**Found by** an independent test of the operator's tools.

- **Steps:** Back up. Give the gateways a new token, and revoke the old. Restore, let the farm connect, and confirm. Two turbines overheat.
- **Expected:** Two alerts.
- **Got:** None. Line protocol gets 401 and MQTT CONNACK 134. Both tokens are gone from the list, so somebody must put another into each gateway. `fleet` does say that the farm hears no sensor, and that changes were lost, but names no token.
- **Cause:** `Narrow` (internal/web/access/restored.go) only takes away, and `supplyConfig` (internal/hq/steward.go) then replaces the farm's later list with that.

**Open.** No fix has been tried.
