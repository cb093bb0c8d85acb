# K24: a silence is missed while no edge hears anybody

**Found by** the simulation. Seed 8100066, drawn with `batch,line,mqtt,switches,sources,backlogs,clears,faults`, is of this sort.

**Cause.** An edge that hears no gateway and no other edge takes itself for cut off, and that time counts towards no silence.

**A first fix.** An edge that hears headquarters has a network that works, and counts as listening. The alert has its true time, and is raised when the quorum returns.

That left the time in which no edge hears a gateway, another edge or headquarters. Take two such outages, one with a gateway that goes on sending into the dead network and one with a gateway that stops.
Every machine gets the same packets in both, so a farm must ring in both or in neither. It rang in neither, as after a power cut.

**Fix.** Promise 8 goes by arrivals, and so wants both. A farm of one edge already rang in both, and so did one whose link stayed up.
An edge now counts as listening from when it first hears another machine until it stops or is frozen. One that starts into a dead network is still in its blackout.

**Cost.** A failure of a farm's whole network rings every `silent` rule that it outlasts.

**Tests.** `TestSilenceWhileOnlyHeadquartersIsHeard` and `TestSilenceWhileNoEdgeHearsAnybody`.

**A fault of that fix** was that one edge, cut off from everything, counted as listening ([third-2](third-2.md)). It now takes most of them.
