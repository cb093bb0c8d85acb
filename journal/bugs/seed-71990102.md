# seed-71990102: alerts are seconds late in two stories with wrong clocks

**Found by** a sweep of seeds, after the checker had lost its excuse for any alert during a stall.

**How it shows.** In seed 71990102, a Sparkplug gateway's fast clock is put right in a reboot, and later alerts are 4.5 s over their limit. In seed 71990082, an alert on a switch is 0.5 s over.

**Open.** Neither has been traced, and they may have different causes.
