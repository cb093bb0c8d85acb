# wrench-2: a station that 0.4.0 put on feeder 1 stays there

**Found by** an independent test of the operator's tools. After an upgrade, a met mast still hid feeder 1's silence, as in [judge-6](judge-6.md).

**Cause.** Release 0.4.0 stored feeder 1 for an empty cell.

**No fix is possible** without the site. One site left the cell empty, and another wrote 1 for a substation that is on that feeder. Their stored catalogues are the same, and no sheet is kept. To move every such station would silently change the second site's totals and alerts.
The check of a rule that groups by feeder now names each station that counts as part of one, and the manual gives the step.

**Test.** `TestKnownStationOfAnEarlierLayout` plays both sites, and is expected to fail.
