# twin-cost: gateways that send everything to two edges overloaded the farm

**Found by** the first runs of `bench --twin`, on the engine of 0.5.0. [The baseline](../recovery-baseline.md#slow-edge) has the figures.

**Cause.** The second copy was judged as late input, and a Sparkplug node's was parked for the other edge.

**Fix.** A gateway's record declares it, and the primary logs each sample once. See [twins](../twins.md).

**Test.** `TestATwinsSamplesAreLoggedOnceAndAcknowledgedFromTwoDisks`, `TestAFrozenEdgeHoldsNoTwinGateway`, and the seeds from 87,000,000.
