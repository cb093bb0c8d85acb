# outlet-7: commands kept quiet about a lost link, and about a withdrawn alert

**Found by** an independent test of the outputs.

**It showed** with a farm's link down: `alerts watch`, `export alerts` and `latest` gave no sign that alerts might be missing. And `snapshot status` named a withdrawn alert as a snapshot's first, unmarked.

**Cause.** Only `alerts list` and the commands that change something looked at the links. The status took the oldest member, whatever its standing.

**Fix.** They all look. `watch` asks every 5 s, beside its feed so that no alert waits, and also says when a link is back. The status names the first alert that stands, and counts the withdrawn.

**Cost.** One request for the fleet every 5 s, for each watch.

**Tests.** `TestWatchSaysWhenAFarmsLinkGoesAndComes`, `TestTheLatestAlertIsSaidToBeOnlyTheLatestHere`, `TestASnapshotsStatusNamesNoWithdrawnAlertAsIfItStood` and `TestDoubtsAreSaidAloud`. The script that found it passes.
