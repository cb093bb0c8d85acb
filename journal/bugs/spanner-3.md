# spanner-3: a new token stops the rules that a gateway's steady switches gate

**Found by** an independent test of the operator's tools.

**How it showed.** A running gateway moved to a token with another name, and did not report its switches again. They became unknown, and gated alerts were missed.

**Cause.** A value goes by the signs of life of the name that reported it.

**Two worlds.** One gateway with a new token gives the same input as a second that takes over only the periodic sensors.

**First fix.** If a new name's signs of life began within 3 s of another's last, that one's values went by them, as unsure. In the second world a dead gateway's switch was then not `silent`.

**Fix.** A token or certificate names its gateway, and values go by that. See [a gateway has a record](../a-gateway-has-a-record.md).

**Tests.** `TestAValueGoesOnUnderNewCredentialsOnlyIfTheyAreItsGateways` plays both worlds. `TestAValueThatStoredLogsHaveHandedToAnotherNameStillHolds` is for the upgrade.
