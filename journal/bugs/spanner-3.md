# spanner-3: a new token stops the rules that a gateway's steady switches gate

**Found by** an independent test of the operator's tools.

**How it showed.** A running gateway moved to a token with another name, and did not report its switches again. They became unknown, and gated alerts were missed.

**Cause.** A value goes by the signs of life of the name that reported it.

**Two worlds.** One gateway with a new token gives the same input as a second that takes over only the periodic sensors.

**Fix.** If a new name's first sign of life comes within 3 s of another's last, on the same kinds, that one's values go by the new name's signs. Rules use them, and they are unsure as `gateway_changed` until they are reported (`lastvalue/successor.go`).
After a longer pause they are unknown, as after any gateway's death.

**Test.** `TestAValueIsUnsureWhileAnotherNameCarriesOnItsGatewaysSigns`.

**No fix is possible for what is left.** In the second world such a switch is not `silent`, though its rule's coverage has the mark. `TestKnownADeadGatewaysSwitchIsSilentThoughAnotherTakesOverItsSigns` is the expected failure.
