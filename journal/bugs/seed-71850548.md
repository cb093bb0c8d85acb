# seed-71850548: a true alert is withdrawn when two wrong clocks shut its gate

**Found by** a sweep of the simulation. It fails alike on `42d2542b`.

**It showed** in a rule with `only while`. The temperature rose at 24.2 s, and the switch shut the gate at 29.5 s. The alert was confirmed, and withdrawn when the switch's change came.

**Cause.** The temperature's clock was 1.5 s fast, which is left alone. The switch's was 5 s slow, on a gateway with no periodic samples, which looks just like a delay.
So the farm has the change at 24.5 s and the rise at 25.7 s. Both times are as docs/gateways.md says, and by those the rule raises nothing.
But the withdrawn alert has no `timing`, and its reason doesn't say that the change which decided it is `unverified`.

The check would have let this pass with a right temperature clock and an earlier change. It looks for misdated changes up to an alert's true time, and not up to the time that its sample was given. It was left as strict as it is.

**The fix to make.** Judge a late change as unsure from its time to its arrival. If an alert depends on that span, keep it, as `unverified`, and list the span as `ambiguous`. This was not tried.

**Test.** `go run ./internal/testbed/seeds 71850548`.
