# summit-2: late samples for a forgotten alert leave its record partial

**Found by** an independent test of the farm's limits, twice in two runs.

**How it shows.** Five samples are missing from a window. A trial rule then counts over 100,000 alerts, and the five come. The record of a rule with a step gets every raw sample, and stays partial with an open `seal_mismatch`.

**Cause.** The farm has forgotten the alert, and still has its snapshot. `reopen` sends the late samples, and `unseal` skips the alert. Headquarters holds the new causes against the old seal, and waits for another.

**Open.** The uplink could name such alerts as `Forgotten`, and headquarters take their seals for `rebuilt`. But the farm no longer knows whose causes the samples are, so all of a storm's records would lose their checksums. Headquarters would have to do it only at a mismatch. That was not built.

**Test.** The finder's script is the expected failure. It takes 20 minutes, and has not been played from this folder.
