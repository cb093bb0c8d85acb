# frozen-taker: a field gateway's alerts wait until it leaves a frozen edge

**Found by** an independent reading of the checks, with `windsnap bench dips --small --seed 4401`.

**How it shows.** An edge is frozen for 6 s in a storm. 70 of 1,216 alerts are late, by up to 5.5 s where the manual gives 2.

**Cause.** Their gateways speak line protocol or Sparkplug, and wait 5 s for an answer. The test bed's Sparkplug gateway used to wait its whole keep-alive of 30 s, which is mended.
All three gateways now leave 5 s after the freeze, and their alerts follow within half a second.

**No fix is possible in the farm.** Only the frozen machine has the connection and the samples. The other edges have the same input whether or not the turbine has a fault. The Go client leaves at once, and is not affected.

**Test.** That run is an expected failure. Its checker was left as strict as the manual.
