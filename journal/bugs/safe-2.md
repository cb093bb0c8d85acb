# safe-2: anyone could read a backup's secrets

**Found by** a review of the defaults, on real processes.

**It showed** in a folder that existed: `index.dump` had the mode 0644, with mail passwords and webhook secrets in it. The manual said that a backup has no keys.

**Fix.** Both commands create their files for the owner alone, and the manual says what a backup holds.

**Test.** `TestAPrivateFileIsItsOwnersWhateverWasThere`, in `internal/base/durable`.
