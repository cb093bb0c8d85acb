# chore-1: A restore cuts off gateways whose tokens are newer than the backup

**Found by** an independent test of the operator's tools.

- **Steps:** Back up. Give the gateways a new token, and revoke the old. Restore, let the farm connect, and confirm. Two turbines overheat.
- **Expected:** Two alerts.
- **Got:** None. Line protocol gets 401 and MQTT CONNACK 134. Both tokens are gone from the list, so somebody must put another into each gateway. `fleet` does say that the farm hears no sensor, and that changes were lost, but names no token.
- **Cause:** `Narrow` (internal/web/access/restored.go) only takes away, and `supplyConfig` (internal/hq/steward.go) then replaces the farm's later list with that.

**Fix.** `State.Regain` takes back, from a farm's later list, the tokens of that farm's own gateways. Those open nothing beyond that farm, so its word is enough.
On paper the first design revived a token that another farm, or an admin after the restore, had revoked. So the state keeps the hashes of the last 2,000 revoked ones. And a farm's list now ends no account that is newer than that list.

**Test.** `TestGoingBackCutsOffNoGateway` in `internal/hq`, with a backup and with a disk image.

**Cost.** 34 bytes in the configuration for each revoked gateway's token. An HQ that was begun empty takes none back.
