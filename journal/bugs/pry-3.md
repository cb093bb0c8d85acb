# pry-3: a retained start-up message undoes later values at a bridge's move

**Found by** an independent test of the latest fixes.

**How it shows.** A gateway retains its values at its start, with no time, and sends later ones on other topics. At each move of the bridge, the old values count as new, and can raise false alerts.

**What failed.** Remembering each topic's last retained change, and dropping a replay of it. A gateway that has rebooted sends just the same ([pry-2](pry-2.md)).

**Two worlds.** A gateway that restarts while its bridge is away sends the same message again, and that one must count. It has no time, and the bridge flags both as retained.

**Fix.** The gateway's record says whether such values count. With no word, they are kept with the mark `may_be_replay` ([more](undeclared.md)), and health names the setting (`field/retained.go`). See [a gateway has a record](../a-gateway-has-a-record.md).

**Test.** `TestARetainedValueUndoesALaterOneUnmarkedOnlyIfItIsDeclaredNew` plays both worlds, and the undeclared one.

**Not chosen.** Mosquitto's packet ids might show a restart of the broker, but not one of the gateway alone.
