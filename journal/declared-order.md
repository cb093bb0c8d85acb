# A gateway's declared order

**Problem.** After a step back, an alert waited until the new run had shown its pace, since late samples of a right clock look the same ([clock-11](bugs/clock-11.md)). Only the site knows that a gateway never sends such samples.

**Choice.** `--order oldest-first` in the gateway's record. The taker sets a bit in each entry, so every edge dates the same samples alike, whenever it has heard of the setting.
A look then gives a first answer to a run that begins 2 s or more before the end of the last (`edge/dating/inorder.go`). Retries are left out before that, by their values. A watch has no values, so it only calls for the look.

| The second run | Its offset | Its times |
|---|---|---|
| Is just as long as the time since the first one's end | Lays it straight after that | `estimated` |
| Is shorter, and nothing shows a backlog | By its arrival | `unverified`, until it has shown its pace |
| Is of a backlog | Lays it straight after the first | The same |

The farm itself can change the order, so two things prove nothing. What a frozen edge reads late follows on from earlier samples. A backlog after a Sparkplug birth goes back, but over nothing.

| An alert with its true time | Undeclared | Declared |
|---|---|---|
| A step just after a flush of 5 s | After the next flush | 0.55 s after its own, and 0.58 s on real processes |
| A step between two outages | 1.1 s late | In time |
| A step in a backlog on slow disks | 4 s late | In time |

**What failed.**

- Going by the order of pieces missed a step within a message, since a taker sorts its runs by time. Chains don't depend on that.
- Waiting for a backlog's end was 1.6 s late. Dating it by its arrivals was not built: each message would move all of it again.
- Sizing the step by the last live lag gave 76 s for 12, where the backlog's start was settled. It now goes by the stamps.
- A wrong guess: that the next live message would undo a wrong declaration. If the sensor has a pause that fits, the input is that of a clock which stepped back and forth, and the samples stay moved. So it is no default.

**`never-corrects`** is for a gateway that sends in any order (`edge/dating/final.go`). The proof is one new value on a stamp of the first run, or three steps of samples among its stamps, since a step is seldom a multiple of the period. One sample between two is no proof: jitter can hide a hole of one.
The size is measured as above, once the new pieces make one chain. After a flush at 55 s, in any of three orders, the alert has its true time by 56 s. In the three runs that were timed without it, that took until 60.6 to 65.6 s.
Comparing with the live chain alone failed for a step of 40 s: a look reads older stamps as a settled chain of their own.
A shuffled flush just before the step made the alert 4.6 s late, in 2 of 15 orders. A watch had settled it up to its newest piece, so a message that came 0.6 ms later was a third chain.
The rest of that flush no longer counts against the second run. [seamless-step](bugs/seamless-step.md)'s fix was suspected, and has no part in it.

**A gateway with only changes** goes by its heartbeats, at its taker (`field/pulse.go`). They have no values, so a retry is told by the last 256 times. In a flush with both runs, only the second gives the lag.
To go by a change's own stamps was not built. They don't show the step's size, and no live run would undo a wrong guess.
