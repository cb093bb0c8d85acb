# K24: a silence is missed while no edge hears anybody

**Found by** the simulation. Seed 8100066, drawn with `batch,line,mqtt,switches,sources,backlogs,clears,faults`, is of this sort.

**Cause.** An edge that hears no gateway and no other edge takes itself for cut off, and that time counts towards no silence.

**Fix, in part.** An edge that hears headquarters has a network that works, and now counts as listening. The alert has its true time, and is raised when the quorum returns.

**Left.** No edge hears a gateway, another edge or headquarters. Take two such outages, one with a gateway that goes on sending into the dead network and one with a gateway that stops.
Every machine gets the same packets in both, until the outage ends, so no design can ring during the second and not the first. Afterwards a backlog may tell them apart, but only from a gateway that buffers.

The choice is therefore to ring in both or in neither. Promise 8 goes by arrivals, and read strictly it wants both: an alert for every sensor after each failure of a farm's network.
windsnap rings in neither, as after a power cut. A gateway that is still silent afterwards rings one `for` later.

**Tests.** `TestSilenceWhileOnlyHeadquartersIsHeard`. `TestKnownSilenceWhileNoEdgeHearsAnybody` is an expected failure.
