# seen-5: a turbine with most of a rule's sensors dead counted as watched

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** with six of seven sensors dead. Nor was a rule on trial in any list of what is not watched.

**Cause.** Coverage asked only whether any value of the turbine was known.

**Fix.** Coverage lists the turbines that are watched in part, with how many sensors have no value. The Alerts page counts such rules and trials, and the Rules page lists them first.

**Test.** `TestCoverageTellsOfDeadSensorsOnAWatchedTurbine` in the simulation, and two in `pages/test/handover.test.js`.
