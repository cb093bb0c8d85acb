# pry-3: a retained start-up message undoes later values at a bridge's move

**Found by** an independent test of the latest fixes.

**How it shows.** A gateway retains its values at its start, with no time, and sends later ones on other topics. At each move of the bridge, the old values count as new, and can raise false alerts.

**What failed.** Remembering each topic's last retained change, and dropping a replay of it. A gateway that has rebooted sends just the same ([pry-2](pry-2.md)).

**Open.** Mosquitto's packet ids might show a restart of the broker, but not one of the gateway alone. `TestKnownAReplayUndoesNoLaterChangeOfAnotherTopic` is the expected failure.
