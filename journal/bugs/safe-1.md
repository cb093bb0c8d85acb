# safe-1: a backup to an address went to a local folder

**Found by** a review of the defaults, on real processes.

**It showed** when `backup s3://bucket/x` reported success, and made a folder named `s3:` on the disk that it was to protect.

**Fix.** `backup` and `restore` refuse a URL, and `HOST:PATH`. A name with a time of day in it is still a folder.

**Test.** `TestAnAddressIsNoFolderForABackup`, in `cmd/windsnap`.
