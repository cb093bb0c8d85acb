# crack-1: one Sparkplug message out of order stops a node's alerting

**Found by** an independent test of the latest fixes.

**How it showed.** `seq` went 50, 52, 51, on a node that could not be asked for a birth, or ignored that. All its later data was parked.

**Cause.** The fix of [wire-12](wire-12.md) took any step back for a lost NBIRTH, and only a birth ended the wait.

**Fix.** A short step back is no restart. After 5 s with no birth, the data is read by the last, and that node waits again only after a restart of its numbers (`mqtt/gap.go`).

**Test.** `TestAMissingMessageLeavesASwitchUnknownUntilItComesHoweverLate`. The fix has been replaced by those of [field-7](field-7.md) and [wire-12](wire-12.md).

**Cost.** A node that loses a birth with other aliases, and then sends none for 5 s, is misread, and marked as unsure. It gives the same input as one that has only lost data.
