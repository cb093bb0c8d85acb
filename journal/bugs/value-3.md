# value-3: the first record of a backlog's alert is complete without that backlog's other changes

**Found by** the simulation, seed 73502008 with `-draw field,gateways,switches,backlogs,sources,power,stamps`. Release 0.3.0 shows it too, in 2 of 18 runs.

**It shows** when a gateway with no signs of life is cut off, an alert saves its switch as it then seems, and its backlog raises another alert whose window overlaps that.
The new alert's first revision is complete, and has the old value. The next is right. In that seed it came 1 ms later, and on a slow link it may take much longer.

**Likely cause,** from reading. The farm knows that what it sent is out of date, and headquarters doesn't. That span takes a round trip more than the rest, since the uplink asks before it sends anything again. Headquarters has judged the record by then.

**Not tried.** An alert could carry the edition that its window needs, and headquarters could wait for pieces or checks of that edition. Holding back the rest of the window at the farm would not help where headquarters has all of it.

**Test.** `TestKnownAnAlertOfABacklogHasTheBacklogsOtherChanges`, an expected failure.
