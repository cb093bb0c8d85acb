# power-1: a power cut soon after `init` or `join` left the profile empty

**Found by** an independent test of power cuts, on real processes and a file system image.

**It showed** as every command on that machine failing with "say where windsnap is", for good. The service ran.

**Cause.** `client.toml` was not synced. Four places wrote such files in ways of their own, and only one synced the folder too.

**Fix.** All use `osfile.Replace`. A download is synced before it gets its name.

**Test.** `TestAProfileIsReplacedWhole` shows that the file is not written in place, and `TestAllThatInitAndJoinWriteSurvivesAPowerCut` checks the syncs.
