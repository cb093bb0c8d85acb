# seed-72011202: a record lists 45 ms of a switch as missing where its gateway's name changed

**Found by** a sweep of the simulation.

**How it shows.** A gateway whose clock is 60 s slow gets new credentials. Records then list its switch as `source_silent` for 45 ms, between the old name's last sample and the new one's first.

**Open.** A read of the whole log has no such hole. Why the source stage's read has one was not traced.

**Test.** The seed is expected to fail.
