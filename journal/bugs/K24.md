# K24: a silence is missed while no edge hears anybody

**Found by** the simulation. Seed 8100066, drawn with `batch,line,mqtt,switches,sources,backlogs,clears,faults`, is of this sort.

**Cause.** An edge that hears no gateway and no other edge takes itself for cut off, and that time counts towards no silence.

**State.** Open. No design can tell the two cases apart: with the farm's network down, every edge sees the same whether a gateway is sending or not.
To count the time would raise an alert for every sensor after each such failure. A gateway that is still silent afterwards rings one `for` later.

**Test.** `TestKnownSilenceWhileNoEdgeHearsAnybody`, an expected failure.
