# seed-71004249: a gate stays shut for up to a second after its gateway's pause

**Found by** a sweep of the seeds that draw wrong clocks. Seed 71004042 has the same cause.

**It showed** as an alert with `only while` that came 0.4 s or 0.7 s after the offline run's. A shorter fault raises nothing.

**Cause.** The clocks had no part in it, though both seeds have a wrong one, and that was the first guess. In both, the gateway had lost all its periodic samples for over 3 s, so its switch was unknown.
They came back during a fault. From then the value counted again, but rules see only restatements, and the next was on the whole second.

**Fix.** A value is also restated at the first instant at which it is no longer unknown, whatever made it so.
Alone, that would bring back the old value after every reboot, for the moment until the switch is read, and so invent alerts. It is therefore left out if another value is dated or arrives within a second.
Making the checker wait for the whole second too would have excused a missed fault that the record shows with its gate known.

**Tests.** `TestAGateOpensWithItsGatewaysFirstSampleAfterAGap`, `TestAValueIsRestatedAsSoonAsItsGatewayIsBack` and `TestAValueIsNotRestatedForAGatewayThatComesBackWithAnother`.
