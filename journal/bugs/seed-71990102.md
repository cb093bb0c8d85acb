# seed-71990102: alerts are seconds late in two stories with wrong clocks

**Found by** a sweep of seeds, after the checker had lost its excuse for any alert during a stall.

**How it shows.** In seed 71990102, a Sparkplug gateway's fast clock is put right in a reboot, and later alerts are 4.5 s over their limit. In seed 71990082, an alert on a switch is 0.5 s over.

**Cause.** Only a chain that began before the end of the live one got a first answer after 2 s. A fast clock that was on time again after a break waited 10 s, as did a second run in a shuffled backlog (seed 71310169).

**Fix.** Both get that first answer, which a lesser lag takes back (`edge/dating/live.go`). The final times of 20,000 drawn gateways have as many errors as before.

**Tests.** Seeds 71990102 and 71310169 in `once_failed.txt`.

In seed 71990082 the alert's sample comes 2 s after a step back, and waits for that first answer. That is [clock-11](clock-11.md).
