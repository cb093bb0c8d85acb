# import-7: reordering a set's tags gives each sensor another's value

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** A set kept its id by its name, and samples are kept by their place in it.

**Fix.** An import is refused if a tag would move to a sensor that was there before, in its own set or another.

**Why not a new id.** That would have ended the open door's alert, and left the door unknown until it next moved.

**Tests.** `TestATagStaysWithItsSensor`.
