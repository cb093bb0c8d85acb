# ops-2: after a restore was cut short, HQ started empty, and swallowed the farms' snapshots

**Found by** a later test of the operator's tools.

**It showed** when `restore` was killed and the service started. It acknowledged an alert's samples, which were gone after the proper restore.

**Cause.** A folder with no index was taken for a new one, and nothing recorded that the machine had had an archive.

**Fix.** A restore marks its folder until it has finished, and the service refuses such a one. And a machine that was set up by `init` or `join` founds no second group: see [ops-3](ops-3.md). A lone HQ with hand-written settings and no `archive` still begins an empty one, since nothing tells that from its first start.

**Test.** `TestARestoreThatWasCutShortIsNotTakenForAnEmptyArchive`, in `internal/hq/archive`.
