# owed-late: after a backlog, each alert of a flood goes through all the cuts' late wants

**Found by** an independent test of the farm's limits, as one half of its summit-3.

**How it showed.** One rule raised 150,000 or 300,000 alerts while a farm had no quorum. After the return, another rule's lone alerts took up to 22 and 51 s to headquarters. In one profile, 43% of the edges' time went on applying notices.

**Cause.** A new alert is `Checking` if some cut wants any of its picture again. `owesLate` compared it with every such want, and a backlog leaves tens of thousands. Only an alert with the same picture as the one before was spared that, and notices come in no order of turbines.

**Fix.** A command lists the late wants by turbine, with the span of each turbine's. No decision changes.

**Tests.** In `BenchmarkAlertsAfterABacklog`, 1,000 alerts took 1,150 ms before, and take 8. `TestANewAlertIsCheckedOnlyIfItsOwnPictureIsWantedAgain` passes either way. The finder's script was not run again.
