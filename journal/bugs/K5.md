# K5: if every HQ machine's index is damaged at once, only a backup helps

**Found by** the authors, in reading the code.

**Cause.** A machine mends its index by copying another's whole, and a damaged one gives no copy. It takes three faults between two scrubs, where the promise covers the loss of one machine. No damaged index is deleted until a good copy has come.

**State.** Open. Where the damage is in the same keys, no fix is possible. Where it is not, a copy could be pieced together, and that was designed but not built. The pieces must be of one moment. Each machine stops applying commands when it meets its own damage, so the three stop at different moments, and bringing one forward means applying commands that read the very keys it has lost. A copy from different moments would give records that no longer match their samples, with nothing to show it. That is worse than the refusal. Piecing together only machines that happen to stand at one moment would pass the test below, where all are damaged at rest, and would hardly ever help a running headquarters. So that was not built either.

**Test.** `TestEveryIndexIsDamaged`, in `internal/hq/archive`, an expected failure.
