# backlog-6: after a backlog, a record stays `not_checked`

**Found by** `windsnap bench backlog --seed 8802`, in one full-size run on an overloaded computer, after [backlog-5](backlog-5.md)'s fixes.

**It showed** in 3 of 201 records, all of one turbine and from the outage. They listed nothing but `not_checked`, and were still partial when the run ended, about four minutes after the last gateway had caught up.
A run with 24 turbines had none.

**Cause.** Not known. An alert is `Checking` until `hasAnswered` in `edge/uplink/updated.go` holds for each of its late spans.
The guess is that one stays told as `not_arrived` and is not pulled again, now that a new late span leaves such a gap to its retry, or that it waits for a seam which is never sent again.

**State.** Open.
