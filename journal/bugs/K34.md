# K34: Sparkplug samples that go with a farm's power are listed as the source's silence

**Found by** real power cuts ([power-cuts.md](../power-cuts.md)). Promise 10 allows the loss of that last second, but the sensor did send.

**No certain reason is possible.** What had not been synced leaves no trace. A node that sent until the cut and one that lost its own power half a second sooner leave the same disks.

**Fix.** So the record says that the farm can't know, as `farm_down` (`source/annotate.go`). That is where the ledger has the farm as deaf and the log of the edge that runs the link was closed, from a second before that log's last entry.
A silence that a batch gateway has itself declared keeps its reason. Other words under `source_silent` would have misled every report that groups by the code.

**Left.** The ledger forgets a blackout at the first one over a day later.

**Test.** `TestABlackoutIsNotTheSourcesSilence`. Five tries at a story that loses sent samples all kept them, so its gateway drops that moment, which leaves the same disks. `TestABlackoutHidesWhetherASourceHadSamples` plays a source that had samples, and one that had none. The real power cuts were not run again.
