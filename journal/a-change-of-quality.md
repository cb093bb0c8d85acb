# A change of quality that keeps its value's time

**The problem.** [field-1](bugs/field-1.md). A failure, and the return from it, can come with the time of the last change, which may be days old.

| Option | Why not |
|---|---|
| Set `timestamp = "gather"` in telegraf.conf | It gives up source times for every change, and mends neither Kepware nor Sparkplug |
| The edge that takes the report looks up the value in force, and logs a new time | A look in the logs for each birth and each poll, of up to 0.5 s. It is wrong while the edge with the value is away |
| Date every bad sample by its arrival | A failure with a true time of its own would move too, and a return is not bad |
| **Work it out on reading** | Chosen. The answer depends only on the set of entries, as for wills |

**Arrival is not enough.** In a backlog, failure and return arrive together, and the failure would vanish again. So a change that was held up also logs when its source gave it out: its message's own time, the last sign of life before it in its write, or the lag of the last that the edge had.
That takes the place of the status code, which a gateway's sample never has, so a reading is no larger, and the section's format is as it was.

**Wrong guesses.**

- That the edge may thin out repeats of any pace. With two edges, one saw only the failures of a node that flaps, and dropped the third. It now thins only what comes at least every 1.5 s.
- That any repeat of the last good value ends a failure which has a time of its own. A drawn story showed a plain resend doing that for good. It now needs evidence that it is none.
- That a carry needs only the last two changes. Three drawn stories in 600 also needed the last return, and the first report of its time.
- That an edge's last 3 s of heartbeats, and only a message that is later than its change, date enough reports. With a slow clock the rest counted from their arrival, and changed places with the dated ones. See [the independent test](independent-0.6.0-gateways.md).
- That an undated report may always be the start of a backlog. A resend of a whole minute then pulled a live failure back by 4 s.

**What it leaves out.** Each of Telegraf's inputs keeps a last value of its own, so its poll reports a failure with the time of an older change. That report is logged and not served, since the only place for it would spoil a time that was good.

**What nothing shows.** A lone copy of the good report, with no time of sending and no sign of life beside it, is a return if the failure had the same time. A resend that is out of order sends just the same.
