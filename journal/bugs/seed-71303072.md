# seed-71303072: rightly stamped samples followed a later step of their clock

**Found by** a sweep of the simulation. Four seconds between a reboot and a step of an hour were moved an hour back, and the record called them silent.

**Cause.** They were too few to be live, and what came before the reboot had been left out. So the only offset on offer was the later one.

**Fix.** A run that came on time is offered the offset that the sensor had, where the two differ by over a minute.

**Test.** `TestAShortRunThatCameOnTimeDoesNotFollowALaterStep`.
