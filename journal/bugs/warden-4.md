# warden-4: a refused attachment used up the room that is kept for alerts

An independent test of the operator's tools found it. After a refused file of 20 MB, headquarters dropped its farm's link.

**Cause.** A file's parts were ordinary records, written until one was refused, and then kept for a day.

**Fix.** Each part of a file or package says how much is left (`Batch.Bulk`), and is refused unless twice that leaves room for samples. A refused file's parts are deleted at once.

**Test.** `TestAFileIsRefusedUnlessItLeavesRoomForSamples`, `TestAFullHeadquartersRefusesFilesAndLetsACaseGo`.

**Cost.** Files are refused a little sooner than samples. Only the disk of the machine that takes the file is looked at.
