# course-words: a slow fault's course, the event log and the grid report say some untrue things

**Found by** independent tests of an engineer's work and of the pages, on 0.6.0.

| How it shows | Script |
|---|---|
| An `only within` alert gets an end, though its value never came back | `end_snapshot_of_a_fault_that_goes_on.py` |
| The event log lacks a report-on-change backlog from before its sensor's import | `events_omit_a_new_sensors_backlog.py` |
| A worst value has no caveat for a gap under `only while`, or for a dead member of a group. A fault that ends inside its window has no End row | None |
| A case's plots of an onset and an end lack the fault's sensor | None |
| The grid report leaves out the part of a dip before a short gap | None |
| Headquarters once lacked an alert's worst value and links after a disk image. One later run did not show it | None |

**Open.** No fix has been tried for these.
