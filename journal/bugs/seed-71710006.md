# seed-71710006: an alert on a long mean is a tenth of a second early after a step back

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A clock steps back 5 s at 23.7 s, and its samples are moved by 4.901 s within a second. An alert on `rolling mean 80s` stands at 88.3 s, and the samples kept give 88.4 s.

**Cause.** A sample was lost, and the mean was right for the rest. The second run's first sample was the only one of that run in its message, and happened to have its twin's value.
It passed for a resend. The offset was then measured from the next, and was a step too small, which left no hole to show the loss.

**Fix.** A lone repeat begins a run if the next message has a new value for the very next stamp. `TestATwinThatBeginsARunAloneIsKept` failed before.
