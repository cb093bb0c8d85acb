# chisel-1: a steady OPC UA value keeps another node's lag

**Found by** an independent test of the latest fixes, with node-opcua.

**How it showed.** One node that no rule read had times 300 s old. A steady state was then dated as far back, and a rule that it gates missed its alert.

**Cause.** The fix of [pry-5](pry-5.md) took any lag of the other nodes, and never gave it back when a timely one changed.

**Fix.** It follows the least lag either way, and takes none of over 2 s.

**Test.** `TestASteadyValueOutlastsASlowReadAndANodeThatIsFarBehind`.
