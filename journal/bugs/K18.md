# K18: a change that a JSON or line protocol gateway drops is never noticed

**Found by** the simulation.

**Two worlds.** A gateway is silent for 10 s, and then sends periodic samples and no change. If it dropped a change, the old value is wrong. If there was none, the old value is right, promise 8 wants the alerts that it gates, and promise 4 wants later records complete.
The input is the same. Release 0.1.0 chose "unknown", and so blinded a gated rule after any gap, until the switch next moved. We list the gap itself, and the manual asks such a gateway to report each value again.

**Ended.** The value is [unsure](../unsure-values.md) from such a gap until it is reported, which is true in both worlds. We had thought that a mark must make records partial. It need not.

**Tests.** `TestAValueIsUnsureAfterAGapUntilItIsReported`, and `TestAGapLeavesAGateUnsureInBothWorlds` in the simulation.
