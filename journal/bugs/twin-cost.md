# twin-cost: gateways that send everything to two edges overload the farm

**Found by** the first runs of `bench --twin`, on the engine of 0.5.0. [The baseline](../recovery-baseline.md#slow-edge) has the figures.

**Cause.** Not traced. A profile suggests that the second copy counts as late input, and is judged again.

**Open.** It has no expected failure yet. `windsnap bench storm --as-site --twin --small` shows the cost, in its edges' cores.
