# pry-3: a retained start-up message undoes later values at a bridge's move

**Found by** an independent test of the latest fixes.

**How it shows.** A gateway retains its values at its start, with no time, and sends later ones on other topics. At each move of the bridge, the old values count as new, and can raise false alerts.

**What failed.** Remembering each topic's last retained change, and dropping a replay of it. A gateway that has rebooted sends just the same ([pry-2](pry-2.md)).

**Two worlds.** A gateway that restarts while its bridge is away sends the same message again, and that one must count. It has no time, and the bridge flags both as retained.
So rules use such a value if it differs from the sensor's last, and their alerts, coverage and records call it unsure as `may_be_replay` (`field/retained.go`).

**Test.** `TestARetainedValueThatMayUndoALaterOneIsUnsure`.

**Not chosen.** Mosquitto's packet ids might show a restart of the broker, but not one of the gateway alone. A new message adds one to the copies that come, but so does each attempt to connect, which the farm doesn't see.

**Cost.** A true change has that mark too, until the sensor's next sample, if it is retained, has no time, and is its topic's first as a bridge connects. A sample has one mark, so `quality_unknown` takes its place.

**No fix is possible for what is left.** After a replay, the false alert stands, with the mark. `TestKnownAReplayUndoesNoLaterChangeOfAnotherTopic` is the expected failure.
