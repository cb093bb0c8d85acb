# caveat-15: A restore stops the rules that were added after the backup, and their text is lost

**Found by** an independent test of the manual's stated limits.

Its critical alert is missed. `fleet` says that changes were lost, but the rule's text is then in neither HQ's list nor the farm's. Holds and reviews were not tried. See `Losses` (internal/hq/restore/losses.go).

**Fix.** HQ seals the rules' wordings as it sends them, and a farm recites both. `RegainRules` (internal/hq/restore/wordings.go) takes back each rule that was added or reworded later than HQ's last change of it, under its id and origin, so its active alerts go on. It removes none.
Without the seal, one farm could have put rules on the whole fleet. A rule that the restored catalogue can't run is entered as added and removed, and `fleet` names it.

**Test.** `TestRulesComeBackFromAFarm` in `internal/hq`.

**Cost.** A farm that connects with another version than HQ's sends its rules' texts too. A configuration that 0.4.0 sent or kept has no seal, and its rules go back as before. Rules that come back are not put through admission again.
