# K34: Sparkplug samples that go with a farm's power are listed as the source's silence

**Found by** real power cuts ([power-cuts.md](../power-cuts.md)). Promise 10 allows the loss of that last second, but the sensor did send.

**No certain reason is possible.** What had not been synced leaves no trace. A node that sent until the cut and one that lost its own power half a second sooner leave the same disks.

**Not tried.** The record could say that the farm had no power then, and so can't know.

**Test.** None. Five tries at a story, with slow disks and cuts just after a message, all kept every sample that had been sent.
