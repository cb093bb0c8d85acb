# seed-62000064: a steady sensor's record lists no step of its clock

**Found by** a sweep of the event log's seeds. No earlier seed had a periodic sensor that stood still.

**How it showed.** A field gateway's clock steps back by five whole beats. `checkHoles` wanted the record to list two runs of a state whose value was the same in both.

**Cause.** The check was wrong. Each stamp that the clock shows again has the value that it had, so that sensor's input is just what a resend gives, and the manual says that it is taken for one.
The record has every time and value that was sent. The gateway's other sensors, whose values differ, must still list the step.

**The new check** passes over an overlap only on a field protocol, if some samples there are just like others, and the rest are a step apart.
`TestASteadySensorsClockStepsBackByWholeBeats` failed before on all three protocols, and wants a sensor that moves not to be excused. The seed itself no longer fails, even with the old check.

**Since.** That excused too much: see [steady-step](steady-step.md).
