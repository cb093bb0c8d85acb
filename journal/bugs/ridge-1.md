# ridge-1: beside what a budget had dropped, healthy sensors were `source_silent`

**Found by** an independent test of the farm's limits, on real processes.

**It showed** with no fault, in snapshots that reached back beyond the log. Beside 1,814 spans of `hold_full` there were 1,613 of `source_silent`, each of up to a period, for sensors with times of their own.

**Cause.** A log knows only the span of the entries that it has dropped. The time from there to each sensor's next sample was left as the source's silence, once by the farm and once more by headquarters.

**Fix.** The farm takes a loss on to the ends of the pauses that touch it, if those are within three periods (`withItsPauses` in `source/fetch.go`). Its pauses end where a sample was due, so headquarters gives the rest that reason too, if no sample fits in it (`blameNoted` in `assemble/blame.go`).
That holds for `outbox_full`, `copies_lost` and `disk_failed` too.

**What failed.** To widen each loss by a period left slivers where times wobble, since the farm's holes end before a sensor's next sample. To widen it at headquarters moved the start of a true silence, which `TestALossOfSomeSensorsIsNotCalledSilence` caught.

**Cost.** A source that misses one or two samples just beside a loss has those put down to the loss.

**Test.** `TestNoSensorIsSilentBesideWhatABudgetHasDropped` failed without it. The tester's script then still found six slivers of under 1 ms, of switches, in one run. Those now have a second in place of three periods, and two more runs found only `hold_full`. No test has that part.
