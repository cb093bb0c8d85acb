# tally-1: a download at an edge ended as if whole, without samples that it did not list as missing

**Found by** an independent check of clients' requests against the promises.

**How it showed.** Other edges failed during the download of a collecting alert. It ended properly, with over 400 samples neither served nor listed.

**Cause.** The manifest came from one read of the logs, and the samples from a second. Nothing held the second against the first.

**Fix.** A picture keeps its first reads, up to 8 MiB. Beyond that, a read that has less than an earlier one fails, which breaks the connection.

**Test.** `TestALaterReadHasAllOfTheFirstOrFails`.

**Cost.** Up to 8 MiB for each download, export or plot at an edge.
