# rollout-4: on a full headquarters a case couldn't be deleted, and its files gave no room back

Two independent tests of the operator's tools found it. The other called it warden-5.

**Cause.** Lifting a hold was an ordinary write. A deleted file was only a cleared range in Pebble's memory, and a full machine writes too little to have that flushed or compacted.

**Fix.** Lifting a hold may use the room that is kept for deleting. Each machine's caretaker compacts any cleared range that takes 1 MB or more, so packages and abandoned uploads give their room back too.

**Test.** `TestAFullHeadquartersRefusesFilesAndLetsACaseGo`, `TestAClearedRangeGivesItsRoomBackWithNoMoreWrites`.

**Cost.** A flush and a compaction for each such deletion. What a backup is reading just then comes back only in Pebble's own time.
