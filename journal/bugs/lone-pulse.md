# lone-pulse: a switch keeps a pulse that only a cut-off edge saw, if that edge then dies

**Found by** making a test of [lone-orphan](lone-orphan.md) stricter. It had looked for restated samples, which a download doesn't have, and passed with its guards removed.

**How it shows.** In the simulation, only a cut-off edge sees a door open, and it dies 0.3 s later. Once it is back, the record has the door open with no gap, up to the end of its window 11 s later.
One turbine of three shows it without the fix of lone-orphan, in one run. With that fix two do, so **that fix has made it likelier.** It was kept, since the old bug missed holds with no such pulse.

**Cause.** An edge that is cut off goes on writing, and the others vouch for the sensor meanwhile. On one turbine it had last vouched before them, so no doubt followed its death.
On the other the doubt was logged, but the others vouched again before they could know of the pulse, and that ended it. Either way the value held until their next takeover.

**Fix.** A source stage looks for a change that only one process wrote, while another vouches with another value (`series/lone.go`). Once the first has gone, or has given the value up, it logs a loss there and after each later vouching.

| Not chosen | Why |
|---|---|
| An edge that is out of touch vouches with each change | It leaves the second cause |
| The takeover that finds the pulse dates its end | It finds none that a later change has followed, and would make up a time |
| Leave carries out of the look for the others' value | It changed nothing here |

**What failed.** The first version took the other's value from the sensor's reports. Those leave out changes that are written in order, so it marked sound values, and each mark had the writer vouch again, which brought another.
It now goes by samples, and stops at any that agrees.
Seed 926074000 then showed a change from before a carry, which one log still gave without the other's report of it. On real processes, an edge that woke between the other's polls saw true changes first. Both passed for lone ones.
In seed 931074002, a primary's doubt of another process passed for its giving up its own change. In 931074035, a takeover had not repeated a change that it found in the logs. None does now.

**Cost.** The switch has a gap from that process's end until the farm has its entries, and the writer has vouched again. A pulse that a change follows within 2 s holds until that.

**Tests.** `TestAPulseThatOnlyACutOffEdgeSawDoesNotOutlastIt`, and `series/lone_test.go`.
