# peer-8: the mean of a yaw error of -3 was 357, with no question

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** as `rolling mean 5s | alert if above 10` ringing on a healthy turbine, while `below -10` could never ring. The sensor had no range in the catalogue.

**Cause.** A direction is signed only if its range says so. This had been left of [core-1](core-1.md).

**Fix.** The editor asks about the mean of a direction with no range, unless its name is that of a compass bearing. Rules that are running keep their meaning.

**Test.** `TestTheMeanOfADirectionWithNoRangeIsQuestioned`.
