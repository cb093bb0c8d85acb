# second-2: a switch with a right clock took another device's fast one

**Found by** an independent test of the fix of [retry-7](retry-7.md), on real processes.

**It showed** on one gateway with two devices. After the fast one's outage, the other's door alerts were withdrawn, and confirmed again 10 s early.

**Cause,** by reading. As a fast clock's backlog drains, its source times pass through the present. So one poll of a right clock lay between samples of its own time, and the fix took that as proof for the whole run.

**Fix.** That change was undone before any release.

**Test.** `TestASwitchWithARightClockTakesNoOtherDevicesOffset`.
